package signer_test

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAChangeThatFailsOnlyForNowStaysInSight(t *testing.T) {
	w := withApprovals(t, 5, 0)
	route := func(device string) roster.Change {
		return roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(device), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}}}}
	}
	dark := w.mesh.Clone()
	id := w.propose(1, dark, route("clinic-1-device-1"))
	w.land(route("clinic-1-device-2"), 3, 4, 5)
	if w.sync(dark); !w.listed(id) {
		t.Fatalf("it lands once the other route is gone, and nobody sees it\n%s", w)
	}
}

func TestAChangeThatAnotherHasDoneCanStillBeRejected(t *testing.T) {
	w := withApprovals(t, 5, 0)
	dark := w.mesh.Clone()
	id := w.propose(1, dark, roster.Change{Suffix: "same.internal"})
	w.land(roster.Change{Suffix: "same.internal"}, 3, 4, 5)
	if w.sync(dark); slices.ContainsFunc(signer.Survey(w.mesh).Waiting, func(item signer.Item) bool { return item.ID == id }) {
		t.Fatal("it waits, though it is done")
	}
	w.reject(id, 3, 4, 5)
	if w.land(roster.Change{Suffix: "other.internal"}, 3, 4, 5); len(signer.Survey(w.mesh).Waiting) > 0 {
		t.Fatalf("it is back\n%s", w)
	}
}

// A dark site saves a removal and a change behind it. Only the order gets out, and then the site's entries with one vote each.
func TestAnUntimedRemovalTakesNoLaterChangeAheadOfASavedOne(t *testing.T) {
	w := withApprovals(t, 3, 0)
	clinic, phone := w.mesh.Clone(), w.org.Key("clinic-1-device-1")
	w.propose(2, clinic, w.add("one"))
	w.propose(2, clinic, w.add("two"))
	w.propose(2, clinic, w.remove("clinic-1-device-1"))
	w.propose(2, clinic, w.add("early"))
	firstVotes := clinic.Pending()
	w.approve(clinic, "", 3)
	w.propose(1, w.mesh, w.add("late"))
	_, err := w.mesh.Add(chain.Bundle{Orders: clinic.Orders()})
	w.must(err)
	if !w.mesh.Barred(phone) {
		t.Fatal("the order did not arrive")
	}
	_ = w.tryApprove(1, w.mesh, w.item(chain.RemovalID(w.remove("clinic-1-device-1").Remove).Short()).ID)
	w.propose(1, w.mesh, w.add("last"))
	_, _ = w.mesh.Add(firstVotes)
	w.routine(1, 2)
	w.expectAdded("one", "two", "early", "late", "last")
}
