// Package upgrade tests this release beside the previous one.
package upgrade

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
