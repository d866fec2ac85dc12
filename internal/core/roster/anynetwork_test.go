package roster_test

import (
	"errors"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

func TestARuleForEveryNetwork(t *testing.T) {
	const all, one, own = "network:* -> any tcp/443", "network:c -> any tcp/443", "any -> any icmp"
	r := coop(t)
	if err := r.CheckFormat(new(setRules(t, r, "a", true, all))); !errors.Is(err, roster.ErrOldFormat) {
		t.Errorf("format 2 gave %v", err)
	}
	if _, err := policy.ParseRule(r, "any -> network:* any"); err == nil {
		t.Error("a destination took a network")
	}
	r = apply(t, r, roster.Change{Format: 3})

	// Neither brings back what a concurrent change takes from the other.
	for _, rules := range [][2]string{{all, one}, {one, all}} {
		r := apply(t, r, setRules(t, r, "a", true, own, rules[0]))
		revoke, allow := setRules(t, r, "a", false, own), setRules(t, r, "a", false, own, rules[0], rules[1])
		for _, after := range []*roster.Roster{inTurn(r, revoke, allow), inTurn(r, allow, revoke)} {
			if got := shown(after, "a"); got != "any icmp" {
				t.Errorf("revoking %s beside allowing %s leaves %s", rules[0], rules[1], got)
			}
		}
	}

	from := parseRules(t, r, all)[0].From
	for network, want := range map[string]bool{"c": true, roster.Nowhere: false} {
		if got := policy.Selects(from, "a", new(member("stray", network))); got != want {
			t.Errorf("a member of %s is let in: %v", network, got)
		}
	}
}
