package roster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/view"
)

// A flow's ends are the names of devices, or subnets. A successor goes by its predecessor's name.
type flow struct {
	from, to string
	service  policy.Service
}

// A permit is what allows a flow between two devices, or machines behind them. An open network's has no rule.
type permit struct {
	devices       [2]string
	network, rule string
}

func asPredecessors(text string) string { return strings.ReplaceAll(text, "-2 ", " ") }

// flows asks the gate's own rule, and not the preview's.
func flows(r *roster.Roster) map[flow]permit {
	type end struct {
		policy.End
		name string
	}
	var ends []end
	for m := range r.Members() {
		if m.Name < "gw3" || m.Name > "gw7" { // no change names those
			ends = append(ends, end{policy.Own(m), strings.TrimSuffix(m.Name, "-2")})
		}
		for _, route := range m.Routes {
			ends = append(ends, end{policy.End{Member: m, Hosts: route}, route.String()})
		}
	}
	all, v := map[flow]permit{}, &view.View{Roster: r}
	for _, from := range ends {
		for _, to := range ends {
			for _, s := range []policy.Service{{Proto: policy.ICMP}, {Proto: policy.UDP, Port: 53}, {Proto: policy.TCP, Port: 22}, {Proto: policy.TCP, Port: 104}} {
				grant, allowed := policy.Allows(v, clock.Time{}, from.End, to.End, s)
				if !allowed || from.Member.Key == to.Member.Key {
					continue
				}
				p := permit{devices: [2]string{from.Member.Name, to.Member.Name}, network: grant.Network}
				if n, _ := r.Network(grant.Network); grant.Rule > 0 {
					p.rule = policy.FormatRule(r, n.Rules[grant.Rule-1])
				}
				all[flow{from.name, to.name, s}] = p
			}
		}
	}
	return all
}

// isGainedIn reports whether a line of a preview says that one of the two devices gains the permit.
func (p permit) isGainedIn(line string) bool {
	line, ending := asPredecessors(line), asPredecessors(fmt.Sprintf(" %s: %s", p.network, p.rule))
	if p.rule == "" {
		ending = "every member of " + p.network
	}
	gains := func(device string) bool { return strings.Contains(line, asPredecessors(device+" gains ")) }
	return strings.HasSuffix(line, ending) && slices.ContainsFunc(p.devices[:], gains)
}

// unshown returns a flow that two changes allow in some order, and that an admin who approves each by its id is not shown.
// An edit of rules states those rules, and so shows what it alone allows.
func unshown(r *roster.Roster, pair [2]roster.Change) error {
	known := []map[flow]permit{flows(r)}
	var lines []string
	for i, c := range pair {
		alone, after := signer.Preview(r, c)
		lines = slices.Concat(lines, alone, signer.PreviewBeside(r, pair[i:i+1], pair[1-i:2-i]))
		if c.Networks != nil {
			known = append(known, flows(after))
		}
	}
	for i := range pair {
		for f, p := range flows(inTurn(r, pair[i], pair[1-i])) {
			allows := func(some map[flow]permit) bool { return some[f] != permit{} }
			if !slices.ContainsFunc(known, allows) && !slices.ContainsFunc(lines, p.isGainedIn) {
				return fmt.Errorf("%v is allowed by %v, and the previews say only %q", f, p, lines)
			}
		}
	}
	return nil
}

func TestTwoChangesGiveNoAccessThatNoPreviewShowed(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	start := pairedCoop(t, roster.LatestFormat)
	pool := parseRules(t, start, append([]string{"network:*,tag:x -> any tcp/22"}, someRules...)...)
	start = apply(t, start, setRules(t, start, "b", true, "network:c,tag:y -> any tcp/104", "tag:x -> tag:y icmp", "tag:y -> 10.0.0.0/16 tcp/22"))
	for seed := range 2 * *races {
		p := &proposer{Rand: rand.New(rand.NewPCG(seed, 2)), pool: pool, replaced: map[string]bool{}}
		r := inTurn(start, roster.Change{Networks: []roster.NetworkEdit{p.rules(start)}})
		pair := [2]roster.Change{p.anyKind(r), p.anyKind(r)}
		if seed%16 == 0 { // which both were proposed before
			r = inTurn(r, bulkEdit(r))
		}
		if err := unshown(r, pair); err != nil {
			t.Fatalf("seed %d: %v: %q beside %q", seed, err, signer.Describe(r, &pair[0]), signer.Describe(r, &pair[1]))
		}
	}
}
