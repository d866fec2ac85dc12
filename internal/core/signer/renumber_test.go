package signer_test

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAPairThatIsRenumberedByTwoChangesKeepsItsStandby(t *testing.T) {
	old, fresh := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}, []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}
	for _, format := range []uint64{roster.MergeFormat, roster.LatestFormat} {
		for _, way := range []struct{ dropFirst, apart bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			w := newWorldIn(t, format, 9, 0)
			w.vouches = true
			gateway := w.org.Key("clinic-1-gateway")
			edit := func(e roster.MemberEdit) roster.Change { return roster.Change{Edit: []roster.MemberEdit{e}} }
			like, _ := w.mesh.Roster().Member(gateway)
			spare := w.add("spare")
			spare.Add[0].Networks, spare.Add[0].Tags = like.Networks, like.Tags
			pairing := &roster.Pairing{Gateway: gateway, Shared: []netip.Addr{netip.MustParseAddr("192.168.1.2")}}
			spare.Edit = []roster.MemberEdit{{Key: gateway, AddRoutes: old}, {Key: spare.Add[0].Key, AddRoutes: old, Standby: pairing}}
			w.land(spare, 1, 2, 3, 4, 5)

			drop := edit(roster.MemberEdit{Key: gateway, DropRoutes: old})
			pair, desk := []roster.Change{edit(roster.MemberEdit{Key: gateway, AddRoutes: fresh}), drop}, w.mesh
			if way.dropFirst {
				slices.Reverse(pair)
			}
			if way.apart {
				desk = w.mesh.Clone()
			}
			first := w.propose(1, w.mesh, pair[0])
			removal := w.propose(2, desk, pair[1])
			if way.dropFirst {
				removal = first
			}
			w.sync(desk)
			if err := w.begin(3, w.mesh).Misapplied(w.item(removal)); (err == nil) != (format >= roster.SubnetFormat) {
				t.Errorf("in format %d, %+v: approving the removal, which could then pass the addition, gives %v", format, way, err)
			}
			w.approve(w.mesh, "", 3, 4, 5, 6, 7)
			if left := signer.Survey(w.mesh).Waiting; len(left) > 0 { // as the refusal advises
				w.reject(left[0].ID, 1, 2, 3, 4, 5)
				w.land(drop, 1, 2, 3, 4, 5)
			}
			m, _ := w.mesh.Roster().Member(gateway)
			if _, paired := w.mesh.Roster().Standby(gateway); !paired || !slices.Equal(m.Routes, fresh) {
				t.Errorf("in format %d, %+v: it routes %v, and paired is %v", format, way, m.Routes, paired)
			}
		}
	}
}
