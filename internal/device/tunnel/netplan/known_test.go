package netplan_test

import (
	"testing"

	"qmesh/internal/device/tunnel/netplan"
	"qmesh/internal/device/tunnel/netplan/plantest"
)

// This shows an open bug. It passes while the bug shows, and fails once that is gone.
// These systems ask for no proof, and their daemon's own packets follow the same routes as any program's.
func TestKnownWithRoutesAloneAClinicsOwnGatewayIsRoutedIntoTheTunnel(t *testing.T) {
	plan := netplan.New(plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1"), netplan.Situation{NoProofs: true})
	if !plantest.Covers(plan.WholeHostRoutes(), "192.168.1.2") {
		t.Error("fixed: it is reached directly")
	}
}
