package osnet

import (
	"net/netip"
	"slices"
	"testing"
)

// These show open bugs. Each passes while its bug shows, and fails once that is gone.

// Nor has it ever answered through the tunnel.
func TestKnownAResolverNeverSeenAtItsClinicIsAskedInTheClear(t *testing.T) {
	if p := NewPlan(fence(2, 4), lan("10.0.0.5/24", "10.0.0.1", "192.168.1.53"), Situation{}); p.NameServers == nil {
		t.Error("fixed: DNS for it stays in the mesh")
	}
}

// The subnet's own port has had no address ever since it was routed.
func TestKnownAWiderUplinkIsTakenForASubnetNeverSeenOnItsOwnLink(t *testing.T) {
	f := fence(2, 4)
	f.Served = []netip.Prefix{netip.MustParsePrefix("10.0.5.0/24")}
	if p := NewPlan(f, lan("10.0.0.7/16", "10.0.0.1"), Situation{}); p.Reaches[0].Links == nil {
		t.Error("fixed: the subnet is closed")
	}
}

// The filter drops such a query, but cannot read one over TLS.
func TestKnownASuffixOfOneLabelLeavesAnUnknownNetworksNamesUnclaimed(t *testing.T) {
	f, n := fence(2, 4), lan("10.0.0.5/24", "10.0.0.1")
	f.Suffix, f.Networks, n.Search = "vpn", []string{"clinic"}, []string{"moraine.example"}
	claims := func(name string) bool {
		return slices.ContainsFunc(NewPlan(f, n, Situation{}).Claimed, func(domain string) bool { return within(name, domain) })
	}
	if !claims("archive.clinic.vpn.moraine.example") {
		t.Fatal("a known network's name is not claimed")
	}
	if claims("archive.annex.vpn.moraine.example") {
		t.Error("fixed: it is claimed")
	}
}
