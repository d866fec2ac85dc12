// Package gateways tests a gateway and its standby on TUN, with keepalived.
package gateways

import (
	"testing"

	"qmesh/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
