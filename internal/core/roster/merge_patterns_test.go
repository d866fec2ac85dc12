package roster_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A call is from a member of a network to a port at hq.
type call struct {
	from string
	port uint16
}

var laterClinics = []string{"clinic-3", "clinic-east", "clinic-12"}

func (c call) passes(r *roster.Roster) bool {
	from := roster.Member{Networks: []string{c.from}, Addr: netip.MustParseAddr("100.96.9.1")}
	to := roster.Member{Networks: []string{"hq"}, Addr: netip.MustParseAddr("100.96.9.2")}
	_, ok := policy.Allows(&view.View{Roster: r}, clock.Time{}, policy.Own(&from), policy.Own(&to), policy.Service{Proto: policy.TCP, Port: c.port})
	return ok
}

// A signed change has what its signers saw: how many changes had landed, the access then, and the access with it and with its own rules alone.
type signed struct {
	roster.Change
	saw                  int
	before, after, alone *roster.Roster
}

func (p *proposer) withPatterns(t *testing.T, r *roster.Roster, landed int) signed {
	c := roster.Change{Seen: r.Revision()}
	hq, _ := r.Network("hq")
	from := oneOf(p, "clinic-*", "clinic-*", "clinic-?", "clinic-[12]", "clinic-1", "*", "*,except:clinic-2")
	fresh := parseRules(t, r, fmt.Sprintf("network:%s -> any tcp/%s", from, oneOf(p, "22", "443", "22,443")))
	some := lists.Filter(hq.Rules, func(roster.Rule) bool { return p.IntN(2) == 0 })
	switch p.IntN(6) {
	case 0:
		c.Networks = []roster.NetworkEdit{{Name: oneOf(p, laterClinics...)}}
	case 1:
		c.Networks = []roster.NetworkEdit{hq.Edit(fresh, true)}
	case 2, 3:
		c.Networks = []roster.NetworkEdit{hq.Edit(slices.Concat(some, parseRules(t, r, "any -> any icmp")), false)}
	default:
		c.Networks = []roster.NetworkEdit{hq.Edit(slices.Concat(hq.Rules, fresh), false)}
	}
	alone := inTurn(r, roster.Change{Networks: []roster.NetworkEdit{{Name: "hq", Rules: &c.Networks[0].Allow}}})
	return signed{c, landed, r, inTurn(r, c), alone}
}

// justified reports whether some change was shown to grant a call, and its signers had seen each that was shown to take it away.
func justified(c call, history []signed) bool {
	return slices.ContainsFunc(history, func(grant signed) bool {
		takes := func(s signed) bool { return c.passes(s.before) && !c.passes(s.after) }
		return c.passes(grant.alone) && !slices.ContainsFunc(history[grant.saw:], takes)
	})
}

func TestAfterAnyHistoryOfPatternsAccessIsWhatTheSignersWereShownOrLess(t *testing.T) {
	t.Parallel()
	start := apply(t, roster.Empty(), roster.Change{
		Format: roster.LatestFormat, Add: []roster.Member{member("records", "hq"), member("one", "clinic-1"), member("two", "clinic-2"), member("vendor", "vendors")},
	})
	passed := 0
	for seed := range *races / 4 {
		p, r := &proposer{Rand: rand.New(rand.NewPCG(seed, 1))}, start
		var waiting, history []signed
		for len(history) < 8 {
			if len(waiting) == 0 || len(waiting) < 3 && p.IntN(2) == 0 {
				waiting = append(waiting, p.withPatterns(t, r, len(history)))
				continue
			}
			next := p.IntN(len(waiting))
			r, history = inTurn(r, waiting[next].Change), append(history, waiting[next])
			waiting = slices.Delete(waiting, next, next+1)
			for _, from := range append([]string{"clinic-1", "clinic-2", "vendors"}, laterClinics...) {
				for _, c := range lists.Filter([]call{{from, 22}, {from, 443}}, func(c call) bool { return c.passes(r) }) {
					if passed++; !justified(c, history) {
						t.Fatalf("seed %d: after %d changes %v passes, by %s", seed, len(history), c, shown(r, "hq"))
					}
				}
			}
		}
	}
	if passed == 0 {
		t.Error("no call ever passed, so the test shows nothing")
	}
}
