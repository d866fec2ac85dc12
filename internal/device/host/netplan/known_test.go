package netplan_test

import (
	"net/netip"
	"testing"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

// This is expected to fail: it passes while the bug shows. The subnet could be another LAN of the same site, which only the router leads to.
func TestKnownIssueAnswersToAnotherRoutedSubnetFollowTheDefaultRoute(t *testing.T) {
	f, n, other := plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1"), netip.MustParsePrefix("192.168.9.0/24")
	f.Subnets = append(f.Subnets, netplan.Subnet{Hosts: other})
	lan := n.Networks[0]
	proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Via: lan.Own.Next()}}
	if p := netplan.New(f, n, netplan.Situation{Learned: netplan.Learned{Proofs: proofs}}); netplan.SetOf(p.Returns[0].To).OverlapsPrefix(other) {
		t.Error("the bug is gone")
	}
}
