package reach

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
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

// The vouchers' polls and renewals are twice what the two hubs can carry. scenarios/reach/thin-hubs.yaml shows worse on real daemons.
func TestKnownIssueAnEntryIsSlowThroughThinHubs(t *testing.T) {
	t.Parallel()
	w := newWorld(1, Options{Design: Shipped})
	w.layOut(shape{sites: 36, fewest: 1, most: 1, reachable: 4, on443: 1, lease: 2 * time.Minute})
	w.boot(false)
	alter(lists.Filter(w.sites, (*site).reachable), thin)
	w.hubs[1].Host.Stop()
	w.hubs[2].Host.Stop()
	w.issue(w.seats[5])
	w.pass(wholeWithin)
	if !slices.ContainsFunc(w.seats, func(s *Seat) bool { return s.running() && s.device.Position() == 0 }) {
		t.Error("it was logged in time")
	}
}
