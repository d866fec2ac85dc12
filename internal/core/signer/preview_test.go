package signer_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestFirstRulesWarnOfTheSubnetsThatTheyShut(t *testing.T) {
	w := newWorld(t, 9, 0)
	route := roster.MemberEdit{Key: w.org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}
	r, _ := w.mesh.Roster().Apply(roster.Change{Edit: []roster.MemberEdit{route}})
	for text, shut := range map[string]bool{
		"any -> any icmp": true, "any -> 192.168.1.0/24 tcp/104": true, "any -> 192.168.1.0/25 any": true,
		"any -> 192.168.1.0/24 any": false, "any -> 192.168.0.0/16 any": false,
	} {
		rule, err := policy.ParseRule(r, text)
		w.must(err)
		n, _ := r.Network("clinic-1")
		lines, _ := signer.Preview(r, roster.Change{Seen: r.Revision(), Networks: []roster.NetworkEdit{n.Edit([]roster.Rule{{}, rule}, false)}})
		warns := func(line string) bool {
			return strings.HasPrefix(line, "WARNING") && strings.Contains(line, "192.168.1.0/24 behind clinic-1-gateway")
		}
		if slices.ContainsFunc(lines, warns) != shut {
			t.Errorf("beside %s: %q", text, lines)
		}
	}
}

func TestAThirdChangeHidesNothingThatTwoGiveTogether(t *testing.T) {
	w := newWorld(t, 9, 0)
	rules := []roster.Rule{{From: roster.Selector{Network: "clinic-2", Tag: "x"}}}
	others := []roster.Rule{{From: roster.Selector{Network: "clinic-1", Tag: "x"}, Proto: 6}}
	r, _ := w.mesh.Roster().Apply(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-3", Rules: &rules}}})
	key := w.org.Key(laptop)
	tag := []roster.Change{w.tag(laptop, "x")}
	join := roster.Change{Edit: []roster.MemberEdit{{Key: key, Join: []string{"clinic-2"}}}}
	allow := roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-4", Allow: others}}}
	want := signer.PreviewBeside(r, tag, []roster.Change{join, allow})
	if len(want) != 2 {
		t.Fatalf("the gains are %q", want)
	}
	for name, third := range map[string]roster.Change{
		"revokes the rule":   {Networks: []roster.NetworkEdit{{Name: "clinic-3", Revoke: rules}}},
		"replaces the rules": {Networks: []roster.NetworkEdit{{Name: "clinic-3", Rules: &[]roster.Rule{{Proto: 1}}}}},
		"opens the network":  {Networks: []roster.NetworkEdit{{Name: "clinic-3", Open: true}}},
		"leaves the network": {Edit: []roster.MemberEdit{{Key: key, Leave: []string{"clinic-2"}}}},
	} {
		got := signer.PreviewBeside(r, tag, []roster.Change{join, allow, third})
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("beside a change that %s: %q", name, got)
		}
	}
}
