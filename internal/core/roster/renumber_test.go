package roster_test

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/roster"
)

func TestRenumberingAPairKeepsItsStandbyInEveryOrder(t *testing.T) {
	r := pairedCoop(t, roster.LatestFormat)
	adding := func(r *roster.Roster) roster.Change {
		return editing(r, "first", roster.MemberEdit{AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}})
	}
	add, drop := adding(r), editing(r, "first", roster.MemberEdit{DropRoutes: pairSubnet})
	paired := func(r *roster.Roster) bool { _, ok := r.Standby(key("first")); return ok }
	dropped, err := assemble(inTurn(r, drop), r)
	if err != nil {
		t.Fatal(err)
	}
	if one, other := inTurn(r, add, drop), inTurn(dropped, add); !paired(one) || !sameOutcome(one, other) {
		t.Errorf("it has a standby: %v if the addition lands first, and %v if not", paired(one), paired(other))
	}
	following := add
	following.Follows = append(following.Follows, drop.ID())
	if paired(dropped) || paired(inTurn(dropped, adding(dropped))) || paired(inTurn(dropped, following)) {
		t.Error("a pair that was knowingly ended has a standby")
	}
	ownRoute := editing(r, "spare", roster.MemberEdit{AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.9.0/24")}})
	if paired(inTurn(dropped, ownRoute, add)) {
		t.Error("a device with a route of its own stands by")
	}
	for _, end := range []roster.Change{retiring(r, "spare", "first"), editing(r, "spare", roster.MemberEdit{DropRoutes: pairSubnet}), removing("spare")} {
		for i, order := range [][]roster.Change{{end, drop, add}, {drop, end, add}, {drop, add, end}, {add, drop, end}} {
			if paired(inTurn(r, order...)) {
				t.Errorf("in order %d, a standby outlives %+v", i, end)
			}
		}
	}
}

// This is expected to fail: it passes while the bug shows. A log keeps the rules of its format.
func TestKnownIssueBeforeFormat6RenumberingAPairKeepsItsStandbyInOneOrderOnly(t *testing.T) {
	r := pairedCoop(t, roster.MergeFormat)
	add := editing(r, "first", roster.MemberEdit{AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}})
	drop := editing(r, "first", roster.MemberEdit{DropRoutes: pairSubnet})
	_, addedFirst := inTurn(r, add, drop).Standby(key("first"))
	if _, droppedFirst := inTurn(r, drop, add).Standby(key("first")); addedFirst == droppedFirst {
		t.Error("the bug is gone: the order does not matter")
	}
}
