package roster_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestInFormat4NoGatewayTakesAnotherClinicsUniqueAddresses(t *testing.T) {
	const holder, gateway = "clinic-1-device-1", "clinic-2-device-1"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Format: 4, Devices: chaintest.Clinics(3, 3)})
	subnet := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	edit := func(device string, e roster.MemberEdit) roster.Change {
		e.Key = org.Key(device)
		return roster.Change{Edit: []roster.MemberEdit{e}}
	}
	join := func(network string) roster.Change { return edit(gateway, roster.MemberEdit{Join: []string{network}}) }
	withdraw, remove := edit(holder, roster.MemberEdit{DropRoutes: subnet}), roster.Change{Remove: []wire.Key{org.Key(holder)}}
	route, leave := edit(gateway, roster.MemberEdit{AddRoutes: subnet}), edit(gateway, roster.MemberEdit{Leave: []string{"clinic-2"}})
	start, _ := org.Head.Roster.Apply(edit(holder, roster.MemberEdit{AddRoutes: subnet}))

	for name, c := range map[string]struct {
		changes []roster.Change
		want    string
	}{
		"a route behind a join":           {[]roster.Change{withdraw, join("clinic-1"), route}, "clinic-2"},
		"a join behind a route":           {[]roster.Change{withdraw, route, join("clinic-1")}, "clinic-2"},
		"a move to a third clinic":        {[]roster.Change{withdraw, route, join("clinic-3"), join("clinic-1"), leave}, "clinic-3"},
		"a spare for a removed gateway":   {[]roster.Change{join("clinic-1"), remove, route, join("clinic-3")}, "clinic-1"},
		"a move to the subnet's own home": {[]roster.Change{withdraw, join("clinic-1"), leave, route}, "clinic-1"},
	} {
		for _, inOneEntry := range []int{1, len(c.changes)} {
			r := start
			for entry := range slices.Chunk(c.changes, inOneEntry) {
				var problems []error
				if r, problems = r.Apply(entry...); len(problems) > 0 {
					t.Fatal(name, problems)
				}
			}
			m, _ := r.ByName(gateway)
			if alias, _ := r.Alias(m, subnet[0]); alias.Network != c.want {
				t.Errorf("%s, %d to an entry: it has the addresses of %q, want %s", name, inOneEntry, alias.Network, c.want)
			}
		}
	}

	for i := range byte(11) { // which use up the room for aliases
		wide := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, i}), 16)
		start = apply(t, start, edit("clinic-3-device-1", roster.MemberEdit{AddRoutes: []netip.Prefix{wide}}))
	}
	r, problems := start.Apply(withdraw, join("clinic-1"), route)
	if m, _ := r.ByName(gateway); len(m.Routes) > 0 || !errors.Is(errors.Join(problems...), roster.ErrLimit) {
		t.Errorf("with no room for addresses of its own, it routes %v: %v", m.Routes, problems)
	}
}

// This is expected to fail: it passes while the bug shows. Format 3 is released, and its entries must give the addresses that they always gave.
func TestLimitInFormat3ARouteBehindAJoinTakesAnotherClinicsUniqueAddresses(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Format: 3, Devices: chaintest.Clinics(2, 3)})
	holder, gateway, subnet := org.Key("clinic-1-gateway"), org.Key("clinic-2-gateway"), []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	r := org.Head.Roster
	for _, edit := range []roster.MemberEdit{{Key: holder, AddRoutes: subnet}, {Key: holder, DropRoutes: subnet}, {Key: gateway, Join: []string{"clinic-1"}}, {Key: gateway, AddRoutes: subnet}} {
		r, _ = r.Apply(roster.Change{Edit: []roster.MemberEdit{edit}})
	}
	m, _ := r.Member(gateway)
	if alias, _ := r.Alias(m, subnet[0]); alias.Network != "clinic-1" {
		t.Errorf("the bug is gone: it gets %v", alias)
	}
}
