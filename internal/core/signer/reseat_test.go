package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// bereft returns a world whose vouchers are gone.
func bereft(t *testing.T, admins int) *world {
	w := newWorld(t, admins, 0)
	w.stalled = true
	return w
}

func (w *world) tryReseat(admin int, at *chain.Ledger, to string) (id string, held error) {
	w.Helper()
	c := w.begin(admin, at).Reseating([]wire.Key{w.org.Key(to)})
	return w.tryPropose(admin, at, signer.Proposal{Change: c, Reseat: true})
}

func (w *world) reseat(admin int) string {
	w.Helper()
	id, held := w.tryReseat(admin, w.mesh, "clinic-1-device-1")
	w.must(held)
	return id
}

// persist has some admins approve all that waits, a few times over.
func (w *world) persist(admins ...int) {
	for range 4 {
		for _, admin := range admins {
			_ = w.tryApprove(admin, w.mesh, "")
		}
	}
}

func (w *world) expectReseated(want bool) {
	w.Helper()
	if w.expect(); (len(w.mesh.Roster().Authority().Vouchers) == 1) != want {
		w.Fatalf("want reseated: %v\n%s", want, w)
	}
}

func TestNoReseatIsConfirmedOnTrustWhileAVoucherThatItKeepsIsSilent(t *testing.T) {
	w := bereft(t, 3)
	ids := w.split([]int{1}, []int{2})
	for admin := 1; admin <= 3; admin++ {
		w.must(w.begin(admin, w.mesh).Approve(w.item(ids[0]), w.item(ids[1])))
	}
	old := w.mesh.Roster().Authority().Vouchers
	w.destroyed, w.unheard = true, old
	c := w.begin(3, w.mesh).Reseating([]wire.Key{w.org.Key("clinic-1-device-1"), old[0]})
	_, _ = w.tryPropose(3, w.mesh, signer.Proposal{Change: c, Reseat: true})
	if w.persist(1, 2, 3); w.mesh.Head().Header.Position > 0 {
		t.Fatalf("the silent voucher may have accepted either side of the race\n%s", w)
	}
	w.unheard = old[1:]
	if w.persist(1, 2, 3); len(w.mesh.Roster().Authority().Vouchers) != 2 {
		t.Fatalf("the voucher has answered, and the reseat still waits\n%s", w)
	}
}

func TestReseatNeedsSevenOfNineAndThenFive(t *testing.T) {
	w := bereft(t, 9)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("saved")), 2, 3, 4, 5)
	w.propose(2, w.mesh, w.add("waiting"))
	id := w.reseat(1)
	w.approve(w.mesh, id, 3, 4, 5, 6, 7)
	// Only six of these seven deny the waiting entry. The flag is no way round an entry that could be followed.
	w.destroyed = true
	if err := w.tryApprove(2, w.mesh, id); !errors.Is(err, signer.ErrReseat) {
		t.Fatal(err)
	}
	if err := w.tryApprove(2, w.mesh, id); len(w.mesh.Nodes()[len(w.mesh.Nodes())-1].Votes) != 1 || w.item(id).Needs != 7 {
		t.Fatalf("admin2 should move again, after its own entry: %v\n%s", err, w)
	}
	if err := w.tryApprove(3, w.mesh, id); !errors.Is(err, signer.ErrUnapproved) {
		t.Fatalf("admin3 has not looked at the waiting change: %v", err)
	}
	w.destroyed = false
	w.approve(w.mesh, "", 1, 3, 4, 5, 6, 7, 1, 2, 3)
	if item := w.item(id); item.Needs != 5 || len(item.Signed) != 4 {
		t.Fatalf("%+v", item)
	}
	w.expect("-saved")
	w.approve(w.mesh, id, 4)
	w.expect("saved", "waiting")
	w.expectReseated(true)
}

func TestReseatPassesOverWhatSevenDeny(t *testing.T) {
	w := bereft(t, 9)
	w.propose(2, w.mesh, w.add("waiting"))
	w.approve(w.mesh, w.reseat(1), 3, 4, 5, 6, 7, 8, 1, 3, 4, 5)
	w.expectReseated(true)
	w.expect("-waiting")
	w.stalled = false
	w.approve(w.mesh, "", 2, 1, 3, 4, 5)
	w.expect("waiting")
}

func TestReseatAdoptsWhatNobodyCanVoteFor(t *testing.T) {
	w := bereft(t, 9)
	w.split([]int{1, 2, 3, 4}, []int{5}, []int{6}) // too few can deny the first, and its rivals' voters cannot sign it
	w.reseat(7)
	w.persist(1, 2, 3, 4, 5, 6, 7, 8)
	w.expectReseated(true)
	w.expect("d0")
}

// Each side's motion needs the other's votes, so neither gets as far as the confirmation, whose refusal would name the change.
func TestAnAdminIsToldWhatKeepsItFromTheProvableReseat(t *testing.T) {
	w := bereft(t, 3)
	change := w.propose(1, w.mesh, w.add("d0"))
	id := w.reseat(1)
	w.reject(change, 2)
	for range 3 {
		if err := w.tryApprove(2, w.mesh, id); !errors.Is(err, signer.ErrUndroppable) || !strings.Contains(err.Error(), change) {
			t.Fatalf("admin2 should be told of %s: %v\n%s", change, err, w)
		}
		w.approve(w.mesh, id, 1)
	}
	w.expectReseated(false)
	_ = w.tryApprove(2, w.mesh, change)
	w.persist(1, 2, 3)
	w.expectReseated(true)
	w.expect("d0")
}

// With one of three admins lost, a needless motion could be neither finished nor recalled.
func TestOnlyANewCommandReseatsBehindASavedReseat(t *testing.T) {
	w := bereft(t, 3)
	site, apart := w.mesh.Clone(), w.mesh.Clone() // no voucher seals what these hold
	first, _ := w.tryReseat(1, site, "clinic-1-device-1")
	w.approve(site, first, 2, 3, 1)
	second, _ := w.tryReseat(2, apart, "clinic-2-device-1")
	w.records[2].Votes = w.records[2].Votes[:1] // its owner approved a rival, whose motion never left
	if err := w.tryApprove(2, site, first); !errors.Is(err, signer.ErrReseat) || len(site.Nodes()) != 2 || !site.Nodes()[1].Saved {
		t.Fatalf("%d entries wait, and admin2 is held by: %v", len(site.Nodes()), err)
	}
	if again, _ := w.tryReseat(2, site, "clinic-2-device-1"); again != second || len(site.Nodes()) != 3 {
		t.Fatalf("asking again gave %s and %d entries, want %s and 3", again, len(site.Nodes()), second)
	}
	w.sync(site)
	w.persist(1, 2, 3)
	if !w.mesh.Roster().Authority().IsVoucher(w.org.Key("clinic-2-device-1")) {
		t.Fatal(w)
	}
}

func TestRivalReseatsFinish(t *testing.T) {
	w := bereft(t, 9)
	a, b := w.mesh.Clone(), w.mesh.Clone()
	first, _ := w.tryReseat(1, a, "clinic-1-device-1")
	second, _ := w.tryReseat(5, b, "clinic-2-device-1")
	w.approve(a, first, 2, 3, 4)
	w.approve(b, second, 6, 7)
	w.sync(a, b)
	w.reject(first, 1, 2, 3, 4, 5, 6, 7)
	w.persist(1, 2, 3, 4, 5, 6, 7)
	if w.expectReseated(true); !w.mesh.Roster().Authority().IsVoucher(w.org.Key("clinic-2-device-1")) || len(signer.Survey(w.mesh).Waiting) > 0 {
		t.Fatal(w)
	}
}

func TestOnlyTheOwnersWordSettlesWhichRivalWasSealed(t *testing.T) {
	w := bereft(t, 3)
	ids := w.split([]int{1}, []int{2})
	for admin := 1; admin <= 3; admin++ {
		s := w.begin(admin, w.mesh)
		w.must(s.Approve(w.item(ids[0]), w.item(ids[1])))
	}
	id, _ := w.tryReseat(3, w.mesh, "clinic-1-device-1")
	w.persist(1, 2, 3)
	if err := w.tryApprove(1, w.mesh, id); !errors.Is(err, signer.ErrTrustsDenials) {
		t.Fatal(err)
	}
	w.destroyed = true
	_ = w.tryApprove(1, w.mesh, id)
	w.expectReseated(false) // one admin's word is not another's
	w.stalled = false
	w.persist(2, 1)
	w.expectReseated(true)
	w.expect("d0", "d1")
}

func TestNoWordSettlesTwoSavedRivals(t *testing.T) {
	w := bereft(t, 3)
	w.destroyed = true
	site, rival := w.mesh.Clone(), w.mesh.Clone()
	w.approve(site, w.propose(1, site, w.add("d0")), 2)
	w.propose(3, rival, w.add("d1"))
	w.approve(rival, "", 1, 3) // admin2 would remember that d0 is saved
	w.sync(site, rival)
	if _, held := w.tryReseat(1, w.mesh, "clinic-1-device-1"); !errors.Is(held, signer.ErrReseat) {
		t.Fatalf("%v\n%s", held, w)
	}
}

// With two of three admins left, one liar could have helped the third to save a rival.
func TestReseatAfterAdminsRetireNeedsTheOwnersWord(t *testing.T) {
	w := bereft(t, 3)
	w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(3).Public()}}), 2)
	id := w.reseat(1)
	if err := w.tryApprove(2, w.mesh, id); !errors.Is(err, signer.ErrTrustsDenials) {
		t.Fatal(err)
	}
	w.destroyed = true
	w.persist(1, 2)
	w.expectReseated(true)
}

func TestReseatFollowsAnEntryWhoseSealIsLost(t *testing.T) {
	w := newWorld(t, 3, 0)
	survivor := w.mesh.Clone()
	id := w.propose(1, w.mesh, w.add("d"))
	pull(survivor, w.mesh)
	w.approve(w.mesh, id, 2, 1)
	w.approve(w.mesh, id, 2)
	w.expect("d")
	w.mesh, w.stalled = survivor, true
	s := w.begin(3, w.mesh)
	w.must(s.Approve(w.item(id)))
	w.reseat(3)
	w.persist(1, 2, 3)
	w.expectReseated(true)
	w.expect("d")
}

func TestNobodyBlocksAReseatThatCannotBeDenied(t *testing.T) {
	w := bereft(t, 9)
	id := w.reseat(1)
	w.approve(w.mesh, id, 2, 3, 4, 5)
	for admin := 6; admin <= 8; admin++ {
		if _, held := w.tryPropose(admin, w.mesh, signer.Proposal{Change: w.remove("clinic-2-device-1")}); !errors.Is(held, signer.ErrReseat) {
			t.Fatal(held)
		}
	}
	if held := w.tryApprove(6, w.mesh, id); !errors.Is(held, signer.ErrReseat) {
		t.Fatalf("admin6's removal should wait: %v", held)
	}
	_ = w.tryApprove(7, w.mesh, id)
	w.approve(w.mesh, id, 1, 2, 3, 4)
	w.expectReseated(true)
}

func TestARecallFreesAReseatsVoters(t *testing.T) {
	for name, c := range map[string]struct {
		admins            int
		agreed, rejecting []int
	}{
		"its proposer alone":   {2, nil, []int{1, 2}},
		"denied by five":       {9, []int{2, 3, 4}, []int{1, 5, 6, 7, 8, 9}},
		"unconfirmed by seven": {9, []int{2, 3, 4, 5, 6}, []int{1, 2, 3, 4, 5, 6, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.admins, 0)
			id := w.reseat(1)
			w.approve(w.mesh, id, c.agreed...)
			last := len(c.rejecting) - 1
			w.reject(id, c.rejecting[:last]...)
			if _, held := w.tryPropose(1, w.mesh, signer.Proposal{Change: w.add("d")}); !errors.Is(held, signer.ErrReseat) {
				t.Fatalf("free too early: %v", held)
			}
			w.reject(id, c.rejecting[last])
			w.persist(c.rejecting...)
			w.expect("d")
			w.expectReseated(false)
		})
	}
}

// Admin1 helps to carry the motion and never confirms it. That must not make anyone wait for it, or move again.
func TestThoseWhoVotedPastAConfirmationLeaveItToTheOthers(t *testing.T) {
	w := bereft(t, 9)
	id := w.reseat(2)
	motion := w.mesh.Nodes()[0]
	w.approve(w.mesh, id, 3, 4, 5, 6, 7)
	w.reject(id, 2, 3)
	_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(motion.Entry, w.key(1))}})
	w.must(err)
	w.approve(w.mesh, id, 4, 5, 6, 7)
	before := len(w.mesh.Nodes())
	if w.approve(w.mesh, id, 2, 3); len(w.mesh.Nodes()) != before {
		t.Fatalf("a spare motion binds its voters\n%s", w)
	}
	w.approve(w.mesh, id, 8)
	w.expectReseated(true)
}

// Whichever kind of entry one admin copies a change into, the others are asked to approve what was proposed.
func TestACopyDoesNotRelabelAChange(t *testing.T) {
	for _, reseat := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		s := w.begin(2, w.mesh)
		item, err := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{w.org.Key("clinic-1-device-1")}), Reseat: reseat})
		w.must(err)
		for term, isMotion := range []bool{!reseat, reseat} {
			h := chain.Header{Slot: chain.Slot{Term: uint64(term + 1)}, Reseat: isMotion}
			n := w.org.Head.Extend(h, chain.Body{Changes: []roster.Change{item.Change()}})
			_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(n.Entry, w.key(term+1))}})
			w.must(err)
		}
		if got := w.item(item.ID).Reseat; got != reseat {
			t.Errorf("proposed as a reseat: %v, shown as one: %v", reseat, got)
		}
	}
}

// The others have left a motion after the entry that brings admin10 in. Until admin10 votes, they count it as absent.
func TestANewcomerMovesWhereItCanVote(t *testing.T) {
	w := bereft(t, 9)
	w.propose(1, w.mesh, roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin10")}})
	joining, s := w.mesh.Nodes()[0], w.begin(2, w.mesh)
	item, err := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{w.org.Key("clinic-1-device-1")}), Reseat: true})
	w.must(err)
	body := chain.Body{Changes: []roster.Change{item.Change()}}
	left := joining.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, body)
	later := w.org.Head.Extend(chain.Header{Slot: chain.Slot{Term: 2}, Reseat: true}, body)
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(left.Entry, w.key(1)), w.org.Vote(later.Entry, w.key(2), w.key(3), w.key(4), w.key(5))}})
	w.must(err)
	if err := w.tryApprove(10, w.mesh, ""); !slices.ContainsFunc(w.mesh.Nodes(), func(n *chain.Node) bool { return n.Voted(w.key(10).Public()) }) {
		t.Fatalf("admin10 has not voted: %v\n%s", err, w)
	}
	w.persist(2, 3, 4, 5, 6, 7, 8, 9, 10)
	w.expectReseated(true)
}

func BenchmarkReseatAfterLongQueues(b *testing.B) {
	w := newWorld(b, 9, 0)
	w.stalled = true
	for admin := range 2 {
		for n, i := w.mesh.Head(), 0; i < 500; i++ {
			n = chaintest.Child(n, w.add(fmt.Sprint("d", admin, "-", i)))
			_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(n.Entry, w.key(admin+1))}})
			w.must(err)
		}
	}
	for b.Loop() {
		delete(w.records, 3)
		site := w.mesh.Clone()
		s := w.begin(3, site)
		item, err := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{w.org.Key("clinic-1-device-1")}), Reseat: true})
		w.must(err)
		w.must(s.Approve(append(s.Survey().Waiting, item)...))
		_ = w.finish(s, site, signer.Options{})
	}
}

// The admins sign a change and its cancellation, and then want the change after all. No motion can leave that entry out.
func TestAReseatFollowsACancellationThatIsRegretted(t *testing.T) {
	w := bereft(t, 5)
	w.org = chaintest.New(chaintest.Spec{Admins: 5, Format: 3, Devices: chaintest.Clinics(4, 4), Cheap: true})
	w.mesh = w.org.Ledger()
	x := w.propose(1, w.mesh, w.add("x"))
	w.reject(x, 1)
	w.approve(w.mesh, w.cancelAsBefore(2, x, w.add("y")), 3)
	for admin := 1; admin <= 5; admin++ {
		s := w.begin(admin, w.mesh)
		w.must(s.Approve(w.item(x)))
		if admin == 1 { // only its change of mind gets out
			result, err := s.Sign(signer.Options{FollowOnly: true})
			w.must(err)
			_, err = w.mesh.Add(chain.Bundle{Log: result.Bundle.Log, Withdrawals: result.Bundle.Withdrawals})
			w.must(err)
		}
	}
	_, _ = w.tryReseat(4, w.mesh, "clinic-1-device-1")
	w.persist(4, 5, 1, 2, 3)
	w.expectReseated(true)
}

// Admin1 has begun to bring in three admins, who can move only after that entry. The two in office
// prefer to pass over it. A newcomer moves between their turns, and they must still meet on one motion.
func TestAWorseMotionDoesNotDisplaceABetterOne(t *testing.T) {
	w := bereft(t, 2)
	w.destroyed = true
	w.propose(1, w.mesh, roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin3"), w.org.Admin("admin4"), w.org.Admin("admin5")}})
	joining, s := w.mesh.Nodes()[0], w.begin(1, w.mesh)
	item, err := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{w.org.Key("clinic-1-device-1")}), Reseat: true})
	w.must(err)
	h := chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true, Lists: []wire.Hash{joining.Hash}}
	motion := joining.Extend(h, chain.Body{Changes: []roster.Change{item.Change()}})
	_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(motion.Entry, w.key(3))}})
	w.must(err)
	for _, admin := range []int{1, 4, 2, 5, 1} {
		_ = w.tryApprove(admin, w.mesh, "")
	}
	w.expectReseated(true)
}
