package signer_test

import (
	"net/netip"
	"slices"
	"strings"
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

func TestOnlyItsVotersWordLeavesOutAChangeOfUnknownFate(t *testing.T) {
	w := withApprovals(t, 3, 0)
	w.stalled = true
	for _, name := range []string{"lost", "head"} {
		w.approve(w.mesh, w.propose(1, w.mesh, w.add(name)), 2)
	}
	site, other := w.mesh.Clone(), w.mesh.Clone()
	id := w.propose(1, other, w.add("apart"))
	w.propose(3, site, w.add("rival"))
	pull(site, other)
	w.approve(site, id, 3)
	w.stalled = false
	w.seal()

	w.loseHistory(site)
	for _, admin := range []int{1, 2, 3, 1, 2, 3} {
		_, _ = w.tryPropose(admin, w.mesh, signer.Proposal{Change: w.add("next")})
		_ = w.tryApprove(admin, w.mesh, "")
	}
	pass := func(admins ...int) {
		for _, admin := range slices.Concat(admins, admins) {
			s := w.begin(admin, w.mesh)
			s.LeaveOut(s.Untraced()...)
			items, _ := s.Routine()
			w.must(s.Approve(items...))
			_ = w.finish(s, w.mesh, signer.Options{})
		}
		w.agents(1, 2, 3)
	}
	w.expect("-next")
	pass(2)
	w.expect("-next")
	pass(1, 2)
	w.expect("next", "-apart")
	if !w.warnsOf(id) {
		t.Errorf("what was left out is out of sight\n%s", w)
	}
}

func (w *world) warnsOf(id string) bool {
	tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
	w.must(err)
	return slices.ContainsFunc(signer.Survey(tool).Notes, func(note string) bool { return strings.HasPrefix(note, "WARNING") && strings.Contains(note, id) })
}

func TestASavedChangeOfUnknownFateIsShownUntilItIsProposedAfresh(t *testing.T) {
	w := withApprovals(t, 3, 0)
	site := w.mesh.Clone()
	id := w.propose(1, site, w.add("apart"))
	pull(w.mesh, site)
	w.approve(site, id, 2)
	w.vouches = true
	w.reject(id, 1, 3)
	w.land(w.add("lost"), 3, 1)
	w.land(w.add("head"), 3, 1)
	w.loseHistory(site)
	if w.agents(1, 2, 3); !w.warnsOf(id) || w.has("apart") {
		t.Fatalf("it should be shown, and not land unasked\n%s", w)
	}
	if w.land(w.add("apart"), 1, 2); w.warnsOf(id) || !w.has("apart") {
		t.Fatalf("it should have landed, and be shown no more\n%s", w)
	}
}
