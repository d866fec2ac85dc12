package netplan_test

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

func TestARemovedGatewayAppliesNoRuleBetweenItsLANs(t *testing.T) {
	f, lan := plantest.Fence(1, 2), netip.MustParsePrefix("10.0.0.0/24")
	f.Served, f.Crossings = []netip.Prefix{lan}, []policy.Crossing{{From: lan, To: lan}}
	for _, removed := range []bool{false, true} {
		s := netplan.Situation{Learned: netplan.Learned{Outdated: removed}, Timed: f.Crossings}
		b := netplan.New(f, plantest.LAN("10.0.0.5/24", "10.0.0.1"), s).Behind
		if applies := len(b.Crossings)+len(b.Timed) > 0; applies == removed || len(b.Subnets) == 0 {
			t.Errorf("removed is %t: %+v", removed, b)
		}
	}
}

func TestARuleWithAnotherGatewaysSubnetNeedsItsProof(t *testing.T) {
	f, own := plantest.Fence(1, 2), netip.MustParsePrefix("10.0.0.0/24")
	f.Served = []netip.Prefix{own}
	s := netplan.Situation{Learned: netplan.Learned{CrossingsBeside: []policy.Crossing{{From: f.Subnets[0].Hosts, To: own}}}}
	if b := netplan.New(f, plantest.LAN("10.0.0.5/24", "10.0.0.1"), s).Behind; len(b.Crossings)+len(b.Timed) > 0 {
		t.Errorf("%+v", b)
	}
}
