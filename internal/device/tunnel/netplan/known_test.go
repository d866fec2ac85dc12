package netplan_test

import (
	"testing"

	"qmesh/internal/device/tunnel/netplan"
	"qmesh/internal/device/tunnel/netplan/plantest"
)

// This is expected to fail: it passes while the bug shows. Nothing tells such a laptop from a server that calls itself on a LAN which no gateway can prove.
func TestKnownIssueALaptopAnswersForARoutedMachineThatItHasNeverCalled(t *testing.T) {
	if p := netplan.New(plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1"), netplan.Situation{}); p.Borrowed != nil {
		t.Error("the bug is gone")
	}
}
