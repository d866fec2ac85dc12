// Package membership tests leases, catching up and removals, among peers that fail or lie.
package membership

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
