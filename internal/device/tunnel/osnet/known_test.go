package osnet

import "testing"

// This shows an open bug. It passes while the bug shows, and fails once that is gone.
// These systems ask for no proof, and their daemon's own packets follow the same routes as any program's.
func TestKnownWithRoutesAloneAClinicsOwnGatewayIsRoutedIntoTheTunnel(t *testing.T) {
	plan := NewPlan(fence(2, 4), lan("192.168.1.5/24", "192.168.1.1"), Situation{NoProofs: true})
	if !covers(wholeHostRoutes(plan), "192.168.1.2") {
		t.Error("fixed: it is reached directly")
	}
}
