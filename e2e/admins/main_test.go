// Package admins tests how admins propose, approve, reject and audit changes.
package admins

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
