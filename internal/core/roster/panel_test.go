package roster_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestTwoWaitingPanelsConflictAndEndAlikeInEitherOrder(t *testing.T) {
	hubs := []wire.Key{key("first"), key("bystander")}
	r := apply(t, pairedCoop(t, roster.MergeFormat), roster.Change{AddVouchers: hubs})
	for _, rival := range [][]wire.Key{{}, hubs[1:], hubs} {
		one, other := roster.Change{Seen: r.Revision(), Panel: new(hubs[:1])}, roster.Change{Seen: r.Revision(), Panel: &rival}
		if !one.Merges() || len(r.Conflicts([]roster.Change{one, other}, 2)) == 0 {
			t.Errorf("no conflict with a panel of %d", len(rival))
		}
		if a, b := inTurn(r, one, other).Panel(), inTurn(r, other, one).Panel(); !slices.Equal(a, b) || len(a) != max(1, len(rival)) {
			t.Errorf("the panel is %v in one order, and %v in the other", a, b)
		}
	}
}

// This passes while its fault shows.
func TestLimitInFormat4TwoWaitingPanelsShowNoConflict(t *testing.T) {
	hubs := []wire.Key{key("first"), key("bystander")}
	r := apply(t, pairedCoop(t, 4), roster.Change{AddVouchers: hubs})
	if len(r.Conflicts([]roster.Change{{Seen: r.Revision(), Panel: new(hubs[:1])}, {Seen: r.Revision(), Panel: new(hubs[1:])}}, 2)) > 0 {
		t.Error("if the bug is gone, take it out of the known issues")
	}
}
