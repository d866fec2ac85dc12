package roster_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// routeChange draws a change of who routes what, among few enough gateways and subnets that changes often meet.
func (p *proposer) routeChange(r *roster.Roster) roster.Change {
	subnet := []netip.Prefix{netip.MustParsePrefix(oneOf(p, "192.168.1.0/24", "192.168.0.0/16", "192.168.1.128/25", "192.168.2.0/24", "172.16.0.0/24"))}
	devices := []string{"first", "spare", "far", "laptop", "gateway"}
	device, other, network := key(oneOf(p, devices...)), key(oneOf(p, devices...)), []string{oneOf(p, "a", "b", "c")}
	p.added++
	fresh := member(fmt.Sprint("new", p.added), network...)
	fresh.Routes = subnet
	edits := func(all ...roster.MemberEdit) roster.Change { return roster.Change{Edit: all} }
	c := oneOf(p,
		edits(roster.MemberEdit{Key: device, AddRoutes: subnet}),
		edits(roster.MemberEdit{Key: device, AddRoutes: subnet, Join: network}),
		edits(roster.MemberEdit{Key: device, DropRoutes: subnet}),
		edits(roster.MemberEdit{Key: device, DropRoutes: subnet}, roster.MemberEdit{Key: other, AddRoutes: subnet}),
		edits(roster.MemberEdit{Key: device, AddRoutes: subnet, Standby: &roster.Pairing{Gateway: other, Shared: []netip.Addr{subnet[0].Addr().Next()}}}),
		edits(roster.MemberEdit{Key: device, DropRoutes: subnet, Standby: &roster.Pairing{Gateway: other}}),
		roster.Change{Add: []roster.Member{fresh}},
		roster.Change{Add: []roster.Member{fresh}, Remove: []wire.Key{device}, Replaces: device},
		roster.Change{Networks: []roster.NetworkEdit{{Name: network[0], Range: subnet[0]}}},
	)
	if m, ok := r.Member(device); ok && len(m.Routes) > 0 && p.IntN(8) == 0 {
		c = edits(roster.MemberEdit{Key: device, Join: network})
	}
	c.Seen = r.Revision()
	return c
}

func TestNoConflictOfRoutesIsMissedByComparingOnlyRivals(t *testing.T) {
	t.Parallel()
	start := apply(t, unpaired(t, roster.LatestFormat), standBy("spare", "first", "192.168.1.2"))
	conflicts, apart := 0, 0
	for seed := range *races {
		p, r := &proposer{Rand: rand.New(rand.NewPCG(seed, 1))}, start
		for range p.IntN(4) {
			r, _ = r.Apply(oneOf(p, p.routeChange(r), p.routeChange(r), removing(oneOf(p, "first", "spare", "far"))))
		}
		pair := []roster.Change{p.routeChange(r), p.routeChange(r)}
		spoilt := append(r.Spoils(pair[0], pair[1]), r.Spoils(pair[1], pair[0])...)
		_, oneFails := r.Apply(pair[0])
		_, otherFails := r.Apply(pair[1])
		switch rivals := len(r.Groups(pair)) == 1; {
		case len(spoilt) > 0 && rivals:
			conflicts++
		case len(spoilt) > 0 && len(oneFails)+len(otherFails) == 0:
			t.Fatalf("seed %d: these are not compared, though %v: %+v", seed, spoilt, pair)
		case !rivals:
			apart++
		}
	}
	if conflicts < 50 || apart < 50 {
		t.Errorf("only %d pairs conflict, and %d are kept apart", conflicts, apart)
	}
}

func TestClinicsThatRenumberAtOnceAreNotComparedWithEachOther(t *testing.T) {
	const sites = 20
	org := chaintest.Paired(sites, 4, chaintest.HomeLAN)
	changes := org.Chores(8 * sites)
	for _, group := range org.Head.Roster.Groups(changes) {
		if first, last := group[0]/8, group[len(group)-1]/8; first != last {
			t.Fatalf("changes at sites %d and %d are in one group", first, last)
		}
	}
}
