// Package tunnels tests traffic on TUN: rules, names, subnets and stock phones.
package tunnels

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
