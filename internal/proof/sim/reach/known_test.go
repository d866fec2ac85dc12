package reach

import "testing"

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

// The vouchers retried for 100 s without a quorum for one entry, so each round had come to last 20 s when the faults ended.
func TestKnownIssueASealCanBeLateAfterALongStall(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{520146, 606172} { // any change to the routes moves the round against the faults' end
		if r := Run(seed, Options{Design: Shipped}); r.Misses[Sealed] != "" {
			return
		}
	}
	t.Error("both were sealed in time")
}

// All four hubs of 29 sites are thinned to 256 kbit/s. Two removals fill that, and the sites' dials, records and seals keep it full.
func TestKnownIssueARemovalIsLateWhenEveryHubsUplinkIsThin(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	if r := Run(707443, Options{Design: Shipped}); r.Misses[CutOff] == "" {
		t.Error("it was in time")
	}
}
