package daemon

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
)

func TestLinksAreChosenAgainUnlessAnOrderIsAgainstABystander(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	was := view.View{Self: org.Key("clinic-1-device-1"), Roster: org.Head.Roster}
	linked := []wire.Key{org.Key("clinic-1-device-2")}
	for name, want := range map[string]bool{"clinic-1-device-1": true, "clinic-1-device-2": true, "clinic-2-gateway": true, "clinic-2-device-1": false} {
		v := was
		v.Barred = map[wire.Key]struct{}{org.Key(name): {}}
		if bearsOnLinks(&was, &v, func(key wire.Key) bool { return slices.Contains(linked, key) }) != want {
			t.Errorf("an order against %s: want %t", name, want)
		}
	}
	provisional, entry := was, was
	provisional.Provisional = map[wire.Key]struct{}{{1}: {}}
	entry.Roster = chaintest.Child(org.Head, org.Remove("clinic-2-device-1")).Roster
	if !bearsOnLinks(nil, &was, nil) || !bearsOnLinks(&was, &provisional, nil) || !bearsOnLinks(&was, &entry, nil) {
		t.Error("the first view, a provisional member or an entry went unreviewed")
	}
}
