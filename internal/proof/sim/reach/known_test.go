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
