package router

import (
	"slices"
	"testing"

	"github.com/vishvananda/netlink"

	"qmesh/internal/device/tunnel/netplan"
	"qmesh/internal/device/tunnel/netplan/plantest"
	"qmesh/internal/network/netmon"
)

// This shows an open bug. It passes while the bug shows, and fails once that is gone.
func TestKnownAtPriorityZeroNothingIsRoutedOnToALANThatClashes(t *testing.T) {
	n := plantest.LAN("192.168.1.1/24", "10.0.0.1")
	n.Networks = n.Networks[:1] // no default route uses it
	plan := netplan.New(plantest.Fence(2, 4), n, netplan.Situation{})
	routesOn := func(r netlink.Rule) bool {
		return r.Src == nil && r.IPProto == 0 && netmon.PrefixOf(r.Dst) == n.Networks[0].Prefix
	}
	if !slices.ContainsFunc(wantedRules(plan, true, usualPriority), routesOn) {
		t.Fatal("nothing is at the usual priority either")
	}
	if slices.ContainsFunc(wantedRules(plan, true, 0), routesOn) {
		t.Error("fixed: it is")
	}
}
