package roster_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

func threeClinics(t *testing.T) *roster.Roster {
	return apply(t, coop(t), roster.Change{Format: 6, Networks: []roster.NetworkEdit{{Name: "c-1"}, {Name: "c-2"}, {Name: "c-3"}}})
}

func TestAPatternLetsInNoLaterNetwork(t *testing.T) {
	r := threeClinics(t)
	c := setRules(t, r, "a", true, "network:c-* -> any tcp/22")
	if err := coop(t).CheckFormat(&c); !errors.Is(err, roster.ErrOldFormat) {
		t.Errorf("before format 6: %v", err)
	}
	r = apply(t, r, roster.Change{Networks: []roster.NetworkEdit{{Name: "c-4"}}}, c)
	n, _ := r.Network("a")
	for network, want := range map[string]bool{"c-1": true, "c-3": true, "c-4": false, "a": false, "b": false} {
		if got := policy.LetsIn(&n.Rules[0], "a", new(member("caller", network))); got != want {
			t.Errorf("a member of %s is let in: %v", network, got)
		}
	}
}

// Admins are shown the pattern, so a proposer must not be able to list more behind it.
func TestARuleListsNothingThatItsPatternHides(t *testing.T) {
	every := roster.Selector{AnyNetwork: true}
	for name, rule := range map[string]roster.Rule{
		"another network":  {From: every, Pattern: "c-*", Among: []string{"c-1", "vendors"}},
		"no list":          {From: every, Pattern: "c-*"},
		"no pattern":       {From: every, Among: []string{"c-1"}},
		"out of order":     {From: every, Pattern: "c-*", Among: []string{"c-2", "c-1"}},
		"its own network":  {Pattern: "c-*", Among: []string{"c-1"}},
		"every network":    {From: every, Pattern: "*", Among: []string{"c-1"}},
		"nowhere":          {From: every, Pattern: "n*", Among: []string{roster.Nowhere}},
		"text of its own":  {From: every, Pattern: "c-[1,tag:it]", Among: []string{"c-1"}},
		"a second listing": {From: every, Pattern: "c-*", Among: []string{"c-1"}, Except: []string{"c-1"}},
	} {
		if rule.Check() == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

// Each source here is a set of networks, so one rule's withdrawal must overrule another's grant exactly if the sets meet.
func TestAGrantLosesExactlyToAWithdrawalFromOneOfItsNetworks(t *testing.T) {
	start := threeClinics(t)
	sources := []string{"*", "*,except:c-1", "*,except:c-2,except:c-3", "c-1", "c-3", "b", "c-*", "c-[12]", "c-[3]", "?", "c-*,except:c-1"}
	letsIn := func(rule roster.Rule, network string) bool {
		return policy.LetsIn(&rule, "a", new(member("caller", network)))
	}
	const own = "any -> any icmp"
	for seed := range uint64(300) {
		p := &proposer{Rand: rand.New(rand.NewPCG(seed, 3))}
		taken, given := "network:"+oneOf(p, sources...)+" -> any tcp", "network:"+oneOf(p, sources...)+" -> any tcp/22"
		r, rules := apply(t, start, setRules(t, start, "a", true, own, taken)), parseRules(t, start, taken, given)
		meet, within := false, true
		for _, network := range []string{"a", "b", "c-1", "c-2", "c-3", "later"} {
			meet, within = meet || letsIn(rules[0], network) && letsIn(rules[1], network), within && (letsIn(rules[0], network) || !letsIn(rules[1], network))
		}
		n, _ := r.Network("a")
		if _, covered := n.Covers(rules[1]); covered != within {
			t.Fatalf("%q covers %q: %v", taken, given, covered)
		}
		revoke, allow := setRules(t, r, "a", false, own), setRules(t, r, "a", false, own, taken, given)
		for _, after := range []*roster.Roster{inTurn(r, revoke, allow), inTurn(r, allow, revoke)} {
			if got := shown(after, "a"); (got == "any icmp") != meet {
				t.Fatalf("revoking %q beside allowing %q leaves %s", taken, given, got)
			}
		}
	}
}
