// Package manual runs the manual's commands, the demo and the package, and checks the manual's links.
package manual

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
