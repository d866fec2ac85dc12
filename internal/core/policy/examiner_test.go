package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

var (
	someTargets  = []string{"any", "any", "tag:clinician", "device:phone", "192.168.7.0/29", "192.168.7.2/31", "192.168.7.0/30", "192.168.7.4/30"}
	someSources  = append([]string{"network:*", "network:*", "network:south", "network:*,except:north", "network:*,except:south", "network:*,192.168.7.1", "network:s*", "network:*th,except:south"}, someTargets...)
	someServices = []string{"any", "tcp", "udp", "icmp", "2", "tcp/2", "tcp/1-3", "tcp/4-65535", "tcp/2-5", "udp/3"}
	someTimes    = []string{"", "", "", twoHours, " until 2027-03-01T14:00Z", " from 2027-03-01T14:00Z"}
)

func randomFlows(random *rand.Rand, endings []string) string {
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	return fmt.Sprint(pick(someSources), " -> ", pick(someTargets), " ", pick(someServices), pick(endings))
}

// everyFlow yields the flows that those lists can tell apart, and more.
func everyFlow(r *roster.Roster, each func(from, to End, s Service)) {
	var ends []End
	for m := range r.Members() {
		ends = append(ends, Own(m))
		for i := range byte(8 * len(m.Routes)) {
			ends = append(ends, End{m, single(netip.AddrFrom4([4]byte{192, 168, 7, i}))})
		}
	}
	services := []Service{{ICMP, 0}, {2, 0}, {99, 0}, {UDP, 3}, {UDP, 9}, {TCP, 1}, {TCP, 2}, {TCP, 3}, {TCP, 5}, {TCP, 6}}
	for _, from := range ends {
		for _, to := range ends {
			for _, s := range services {
				if from.Member.Key != to.Member.Key {
					each(from, to, s)
				}
			}
		}
	}
}

func TestAnAssertionHoldsExactlyIfItDoesForEveryFlow(t *testing.T) {
	s, held := newSite(t, "archive"), map[bool]int{}
	s.view.Origin = noon.UnixMilli()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		for _, network := range []string{"north", "south"} {
			var rules []string
			for range random.IntN(12) {
				rules = append(rules, randomFlows(random, someTimes))
			}
			s.rules(network, rules...)
		}
		x := NewExaminer(s.view.Roster)
		for i := range 20 {
			text := []string{"allow ", "deny "}[i%2] + randomFlows(random, []string{""})
			a, err := ParseAssertion(s.view.Roster, text)
			if err != nil {
				t.Fatal(err)
			}
			verdicts := map[bool]bool{}
			everyFlow(s.view.Roster, func(from, to End, service Service) {
				if serves(&a.Flows, service) && selects(&a.Flows.From, "", from) && selects(&a.Flows.To, "", to) && a.Flows.Spans(from.Member) {
					_, allowed := Allows(&s.view, s.now, from, to, service)
					verdicts[allowed] = true
				}
			})
			want := verdicts[a.Allow] && !verdicts[!a.Allow]
			if counterexample, err := x.Test(a, noon); err != nil || (counterexample == "") != want {
				t.Fatalf("seed %d: %s: got %q, %v, and the flows give %v", seed, text, counterexample, err, verdicts)
			} else if want {
				held[a.Allow]++
			}
		}
	}
	if min(held[true], held[false]) < 10 {
		t.Errorf("too few held: %v", held)
	}
}

// Merging compares rules by what they share, so that must agree with the gate about times and networks that are left out.
func TestNoConcurrentRuleGivesBackWhatAScopedOneAllowed(t *testing.T) {
	r := newSite(t, "archive").view.Roster
	with := func(r *roster.Roster, seen uint64, edit roster.NetworkEdit) *roster.Roster {
		edit.Name = "north"
		next, _ := r.Apply(roster.Change{Seen: seen, Networks: []roster.NetworkEdit{edit}})
		return next
	}
	allowed := func(rule roster.Rule) (flows []string) {
		v := view.View{Roster: with(r, 0, roster.NetworkEdit{Allow: []roster.Rule{rule}})}
		for hour := range 4 {
			for _, network := range []string{"north", "south", "east"} {
				v.Origin = noon.UnixMilli() + int64(hour)*3600_000
				from, to := roster.Member{Networks: []string{network}}, roster.Member{Networks: []string{"north"}}
				if _, ok := Allows(&v, clock.Time{}, Own(&from), Own(&to), Service{}); ok {
					flows = append(flows, fmt.Sprint(hour, network))
				}
			}
		}
		return flows
	}
	var rules []roster.Rule
	for _, from := range append([]string{"any"}, someSources[1:5]...) {
		for _, times := range someTimes[2:] {
			rule, _ := ParseRule(r, from+" -> any any"+times)
			rules = append(rules, rule)
		}
	}
	for _, a := range rules {
		start := with(r, 0, roster.NetworkEdit{Allow: []roster.Rule{a}})
		for _, b := range rules {
			ofA, ofB := allowed(a), allowed(b)
			shared := slices.DeleteFunc(slices.Clone(ofB), func(flow string) bool { return !slices.Contains(ofA, flow) })
			revoked := with(start, start.Revision(), roster.NetworkEdit{Revoke: []roster.Rule{a}})
			after, _ := with(revoked, start.Revision(), roster.NetworkEdit{Allow: []roster.Rule{b}}).Network("north")
			before, _ := start.Network("north")
			if _, covers := before.Covers(b); after.Closed != (len(shared) > 0) || covers != (len(shared) == len(ofB)) {
				t.Errorf("%s and %s share %v; overruled: %t; covered: %t", FormatRule(r, a), FormatRule(r, b), shared, after.Closed, covers)
			}
		}
	}
}

func TestADenialCoversADeviceThatFormat4LeftInNoNetworkToo(t *testing.T) {
	s := newSite(t, "archive")
	s.change(roster.Change{Edit: []roster.MemberEdit{{Key: s.key("laptop"), Join: []string{roster.Nowhere}}}})
	a, err := ParseAssertion(s.view.Roster, "deny tag:clinician -> network:north any")
	if err != nil {
		t.Fatal(err)
	}
	if counterexample, err := NewExaminer(s.view.Roster).Test(a, noon); !strings.HasPrefix(counterexample, "laptop can reach") {
		t.Errorf("got %q, %v", counterexample, err)
	}
}
