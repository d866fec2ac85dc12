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
