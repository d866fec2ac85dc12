// Package desks tests reports, notifications and approving from a phone.
package desks

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
