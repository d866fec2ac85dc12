package reach

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/sim/simnet"
)

// These pass for as long as their faults show, so that whoever mends one takes it out of the known issues.

// The site has no UDP, so few of the dozens of hubs answer it, and it goes on trying the rest.
func TestKnownIssueASiteThatIsNotLostCanPassItsNATBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	if r := Run(402481, Options{Design: Shipped}); r.Misses[NATEntries] == "" {
		t.Error("it kept to the budget")
	}
}

func TestKnownIssueAMeshWithSlowHubsIsLateInFallingIdle(t *testing.T) {
	t.Parallel()
	if r := Run(3, Options{Design: Shipped, Size: Small, Hubs: 2, Slowness: 100, Fault: "hubs stall"}); r.Misses[Recovery] == "" {
		t.Error("it was idle in time")
	}
}

// The only two hubs on port 443 have 256 kbit/s, and return from a partition that hid three orders. Chance decides
// whether a site with no other port then waits over 30 s. It always waits over 15, where the orders' bytes need 2.
func TestKnownIssueASiteOn443WaitsLongForThinHubsThatReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	w := newWorld(833493, Options{Design: Shipped})
	w.layOut(shape{sites: 140, fewest: 1, most: 3, reachable: 11, on443: 2, walled: 0.12, lease: 48 * time.Hour})
	w.boot(false)
	walled := lists.Filter(w.sites, func(s *site) bool { return s.Uplink().OnlyPort != 0 })
	few := lists.Filter(w.sites, func(s *site) bool { return s.Index < 2 || s.Index%3 == 1 && s != walled[0] })
	here, there := w.hostsAt(few...), w.hostsAt(lists.Without(w.sites, few)...)
	alter(w.sites[:2], thin)
	heal := healCuts([]*simnet.Cut{w.net.Cut(here, there), w.net.Cut(there, here)})
	for _, at := range []*Seat{w.hubs[3], w.hubs[5], walled[0].seats[0]} {
		w.pass(10 * time.Second)
		w.issue(at)
	}
	heal()
	w.pass(15 * time.Second)
	if !slices.ContainsFunc(w.seats, func(s *Seat) bool { return s.held != w.issued }) {
		t.Error("every order came in time")
	}
}
