package signer_test

import (
	"errors"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// These show known issues and limits, and so pass only while those last.

func TestLimitInFormat3ASiteThatKnowsTooSmallAQuorumLeavesOutAMixedList(t *testing.T) {
	w := newWorldIn(t, 3, 9, 0)
	_, clinic := w.mixedList()
	if barred, _ := w.read(clinic, w.text(w.mesh)); barred {
		t.Fatal("the text is now enough: take this out of the limits")
	}
}

func TestNoReseatFollowsAThawThatWasSavedAsTheVouchersWereLost(t *testing.T) {
	w := frozenOverASavedEntry(t)
	w.must(w.pardonChecking(nil))
	w.destroyed = true
	if _, held := w.tryReseat(1, w.mesh, "clinic-1-device-1"); !errors.Is(held, signer.ErrReseat) {
		t.Fatalf("the reseat is no longer refused (%v): take this out of the known issues", held)
	}
}

func TestLimitInFormat3ASiteThatMissedARetirementLeavesOutAMixedList(t *testing.T) {
	w := newWorldIn(t, 3, 9, 0)
	clinic, both := w.mesh.Clone(), []wire.Key{w.org.Key(texted), w.org.Key("clinic-2-device-2")}
	w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}), 2, 3, 4, 5)
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(both, w.key(1)), w.org.Order(both[:1], w.org.Admins[1:5]...)}})
	if w.must(err); !slices.Equal(signer.LostBehind(w.mesh, w.mesh.OrdersFor(both[0])), []string{"admin1"}) {
		t.Error("the sender is not told whose signature is lost")
	}
	if barred, _ := w.read(clinic, w.text(w.mesh)); barred {
		t.Fatal("the text is now enough: take this out of the limits")
	}
	if barred, err := w.read(clinic, append(w.text(w.mesh), signer.Short(w.org.Order(both[:1], w.key(1))))); !barred {
		t.Fatalf("a signature on that device alone does not help: %v", err)
	}
}

func TestLimitTheFormerQuorumRemovesADeviceAtASiteThatMissedTheRise(t *testing.T) {
	w := newWorld(t, 9, 0)
	clinic := w.mesh.Clone()
	w.raiseToSeven()
	if w.signAgainst(clinic, 1, 2, 3, 4, 5); !clinic.Barred(w.org.Key(texted)) {
		t.Fatal("five no longer remove it there: take this out of the limits")
	}
}

// inFormat returns a world whose log starts in an earlier format.
func inFormat(t *testing.T, format uint64) *world {
	w := newWorld(t, 9, 0)
	w.org = chaintest.New(chaintest.Spec{Admins: 9, Format: format, Devices: chaintest.Clinics(4, 4), Cheap: true})
	w.mesh = w.org.Ledger()
	return w
}

func TestLimitInFormat3ACorrectionLosesToTheRevivalOfWhatItFollows(t *testing.T) {
	if correctionHolds(t, func(w *world, edit string) { w.cancelAsBefore(1, edit, w.add("later")) }) {
		t.Fatal("the correction now holds: take this out of the limits")
	}
}

// correctionHolds has a dark site save an edit and propose its correction, while the other admins reject the edit and pass it.
func correctionHolds(t *testing.T, pass func(w *world, edit string)) bool {
	w := inFormat(t, 3)
	key := w.org.Key(laptop)
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: key, Tag: []string{"staff"}}}}, 1, 2, 3, 4, 5)
	edit := w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: key, Untag: []string{"staff"}}}})
	w.approve(w.mesh, edit, 2, 3, 4)
	site := w.mesh.Clone()
	w.approve(site, edit, 5)
	correction := w.propose(5, site, roster.Change{Edit: []roster.MemberEdit{{Key: key, Tag: []string{"staff"}}}})
	w.reject(edit, 1, 2, 3, 4)
	pass(w, edit)
	w.persist(1, 2, 3, 4, 6)
	pull(site, w.mesh)
	w.sync(site)
	w.persist(5, 6, 7, 8, 1)
	if w.listed(correction) {
		w.approve(w.mesh, correction, 5, 6, 7, 8, 1)
	}
	if w.persist(5, 6, 7, 8, 1); w.listed(correction) {
		t.Fatalf("the correction has not landed\n%s", w)
	}
	return w.tagged(laptop, "staff")
}

// This is a limit, and is why key files and approval pages keep a copy of the log beside the record.
func TestLimitARecordAloneCannotGoOnFromALostLog(t *testing.T) {
	w := newWorld(t, 1, 1)
	restored := w.mesh.Clone()
	w.propose(1, w.mesh, roster.Change{Suffix: "lost.internal"})
	w.begin(1, w.mesh) // which sees it accepted
	if !w.begin(1, restored).Behind() {
		t.Error("the bug is gone: the admin can sign on the restored log")
	}
}

// This is a limit. The seal is on no member, so the honest admins and their roll call see just what they would if the liar had never voted.
func TestLimitALiarWithAHiddenSealForksTheLogOnceTheVouchersAreCalledDestroyed(t *testing.T) {
	w := bereft(t, 3)
	ids := w.split([]int{1}, []int{2})
	secret := w.mesh.Clone()
	sealed := secret.Nodes()[slices.IndexFunc(secret.Nodes(), func(n *chain.Node) bool { return n.Voted(w.key(2).Public()) })]
	record := w.org.Vote(sealed.Entry, w.key(3))
	record.Seal = w.org.Certify(chain.Commit, sealed)
	_, err := secret.Add(chain.Bundle{Records: []chain.Record{record}})
	w.must(err)
	for admin := 1; admin <= 3; admin++ {
		w.must(w.begin(admin, w.mesh).Approve(w.item(ids[0]), w.item(ids[1])))
	}
	w.destroyed = true
	_, _ = w.tryReseat(3, w.mesh, "clinic-1-device-1")
	w.persist(1, 2, 3)
	if !secret.Accepted(sealed.Ref()) || w.mesh.Head().Header.Position == 0 || w.mesh.Accepted(sealed.Ref()) {
		t.Fatalf("the log no longer forks: take this out of the limits\n%s", w)
	}
}

// This is a limit. The only room for the mark is in the vote's order, which the first two releases could then not read.
func TestLimitInFormat3AVoteForARemovalHidesARecovery(t *testing.T) {
	if removalByARecoveredKey(t, 3).Recovered() {
		t.Fatal("the vote is now marked: take this out of the limits")
	}
}
