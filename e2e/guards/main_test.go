// Package guards tests that nothing leaves a host in the clear, and that a connection which must end is reset.
package guards

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
