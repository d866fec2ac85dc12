// Package bench holds the benchmarks of tunnels and hubs.
package bench

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
