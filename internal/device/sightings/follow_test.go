package sightings

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func TestAGatewayThatIsNoHubFindsAllItsMembersWithoutReadingTheRest(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: append(chaintest.Clinics(3, 4),
		chaintest.Device{Name: "phone", Networks: []string{"clinic-1"}, Via: "clinic-2-gateway"},
		chaintest.Device{Name: "vendor", Networks: []string{"vendors"}})})
	hub := roster.Hub{Key: org.Key("clinic-1-gateway"), Endpoints: []string{"hub.test:41820"}, Weight: 20}
	r, problems := org.Head.Roster.Apply(roster.Change{Seen: org.Head.Roster.Revision(), AddHubs: []roster.Hub{hub}})
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	for _, barred := range []map[wire.Key]struct{}{nil, {hub.Key: {}}, {org.Key("clinic-3-gateway"): {}}} {
		d := DutiesIn(&view.View{Roster: r, Barred: barred})
		for _, key := range d.Keepers() {
			b := Open(nil, 0)
			b.Follow(d, key)
			for m := range r.Members() {
				if want := slices.Contains(d.Gateways(m), key); (b.rows[IDOf(m)] != nil) != want {
					t.Errorf("with %d barred, whether %s follows %s is not %v", len(barred), r.Name(key), m.Name, want)
				}
			}
		}
	}
	if read := slices.Collect(DutiesIn(&view.View{Roster: r}).mayFallTo(org.Key("clinic-3-gateway"))); len(read) != 4 {
		t.Errorf("a gateway of four devices reads %d", len(read))
	}
}
