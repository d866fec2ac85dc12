package signer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// No sequence of honest admins' commands may leave a log that nothing can continue.

func TestAReseatFollowsAReplacementAndARemovalAtOneDesk(t *testing.T) {
	w := bereft(t, 5)
	replacement := w.propose(4, w.mesh, roster.Change{
		AddAdmins: []roster.Admin{{Key: w.key(6).Public(), Name: "admin6"}}, DropAdmins: []wire.Key{w.key(5).Public()},
	})
	w.propose(2, w.mesh, w.remove(texted))
	w.approve(w.mesh, replacement, 2, 4)
	w.persist(1, 2, 3, 4, 5)
	w.destroyed = true
	w.reseat(1)
	w.persist(1, 2, 3, 4)
	w.expectReseated(false) // the outgoing admin may have saved a rival
	_ = w.tryApprove(5, w.mesh, "")
	w.persist(1, 2, 3, 4)
	w.expectReseated(true)
	w.expect("-" + texted)
}

func TestAReseatFollowsAThawOverAnOrdinarySavedEntry(t *testing.T) {
	w := bereft(t, 9)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("saved")), 2, 3, 4, 5)
	w.doubleSign(9)
	w.must(w.pardonChecking(nil))
	w.reseat(1)
	w.persist(1, 2, 3, 4, 5, 6, 7, 8)
	w.expectReseated(true)
	w.expect("saved")
}

func TestAThawExtendsASavedChangeOfVouchersOrLease(t *testing.T) {
	for _, lost := range []bool{false, true} {
		for _, ofLease := range []bool{false, true} {
			w := bereft(t, 9)
			c := w.add("saved")
			if ofLease {
				c.Lease = roster.DefaultLease / 2
			} else {
				c.DropVouchers = w.mesh.Roster().Authority().Vouchers[:1]
			}
			w.approve(w.mesh, w.propose(1, w.mesh, c), 2, 3, 4, 5)
			w.doubleSign(9)
			w.stalled = lost
			w.seal()
			if w.has("saved") {
				t.Fatal("it was sealed in the freeze")
			}
			if w.must(w.pardonChecking(nil)); lost {
				w.reseat(1)
				w.persist(1, 2, 3, 4, 5, 6, 7, 8)
			}
			w.expectReseated(lost)
			w.expect("saved")
		}
	}
}

func TestAThawOnASavedEntryCarriesItsHiddenRival(t *testing.T) {
	w := bereft(t, 9)
	site := w.mesh.Clone()
	hidden := w.propose(5, site, w.add("hidden"))
	w.approve(site, hidden, 6, 7, 8)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("saved")), 2, 3, 4, 9)
	w.doubleSign(9) // who may also have completed the other
	for _, admin := range []int{1, 2, 3, 4, 5} {
		s := w.begin(admin, w.mesh)
		pardon, err := s.PreparePardon(w.key(9).Public())
		w.must(err)
		w.must(s.Approve(pardon))
		_ = w.finish(s, w.mesh, signer.Options{})
	}
	for _, n := range w.mesh.Nodes() {
		if n.Saved && len(n.Header.Convicts) > 0 {
			t.Fatalf("a thaw was saved that does not account for admin5's vote\n%s", w)
		}
	}
	w.stalled = false
	w.persist(1, 2, 3, 4, 5)
	w.expect("saved", "hidden")
}

// bulky returns an addition of which two fit an entry, and three do not.
func (w *world) bulky(name string) roster.Change {
	c := w.add(name)
	c.Reason = strings.Repeat("x", chain.MaxBody*2/5)
	return c
}

func TestCrossedChangesThatFitNoOneEntryAllLand(t *testing.T) {
	w := newWorld(t, 3, 0)
	var sites []*chain.Ledger
	for admin := 1; admin <= 3; admin++ {
		sites = append(sites, w.mesh.Clone())
		w.propose(admin, sites[admin-1], w.bulky(fmt.Sprint("d", admin)))
	}
	w.sync(sites...)
	for turn := 0; turn < 9 && !w.has("d3"); turn++ {
		_ = w.tryApprove(1+turn%3, w.mesh, "")
	}
	w.expect("d1", "d2", "d3")
}

func TestARejectedChangeTakesNoRoomFromItsCorrection(t *testing.T) {
	w := newWorld(t, 3, 0)
	w.vouches = true
	w.reject(w.propose(1, w.mesh, w.bulky("typo")), 1)
	w.approve(w.mesh, w.propose(1, w.mesh, w.bulky("meant")), 2)
	w.expect("meant", "-typo")
}

func (w *world) retiring(admins ...int) (c roster.Change) {
	for _, admin := range admins {
		c.DropAdmins = append(c.DropAdmins, w.key(admin).Public())
	}
	return c
}

func TestAThawLeavesASavedRetirementThatItHasNoRoomForToTheNextEntry(t *testing.T) {
	w := bereft(t, 9)
	a, b := w.mesh.Clone(), w.mesh.Clone()
	w.approve(a, w.propose(1, a, w.retiring(1, 2)), 2, 3, 4, 5)
	w.records[5] = nil
	w.approve(b, w.propose(5, b, w.retiring(7, 8, 9)), 6, 7, 8, 9)
	w.sync(a, b)
	w.stalled = false
	thaw := w.propose(1, w.mesh, w.retiring(5))
	w.approve(w.mesh, thaw, 2, 3, 4)
	_ = w.tryApprove(6, w.mesh, thaw) // the other retirement must wait for the seal
	w.expect()
	for turn := range 18 {
		if admin := []int{3, 4, 6, 7, 8, 9}[turn%6]; w.mesh.Roster().Authority().IsAdmin(w.key(admin).Public()) {
			_ = w.tryApprove(admin, w.mesh, "")
		}
	}
	if n := len(w.mesh.Roster().Authority().Admins); n != 3 {
		t.Fatalf("%d admins serve\n%s", n, w)
	}
}

func TestWhatWasSavedBehindARetirementThatAThawLeavesOutWaitsWithIt(t *testing.T) {
	w := bereft(t, 9)
	a, b := w.mesh.Clone(), w.mesh.Clone()
	w.approve(a, w.propose(1, a, w.retiring(1, 2)), 2, 3, 4, 5)
	w.records[5] = nil
	s := w.begin(5, b)
	for _, c := range []roster.Change{w.retiring(7, 8, 9), w.add("later")} {
		item, err := s.Prepare(signer.Proposal{Change: c})
		w.must(err)
		w.must(s.Approve(item))
	}
	w.must(w.finish(s, b, signer.Options{}))
	for _, item := range signer.Survey(b).Waiting {
		w.approve(b, item.ID, 6, 7, 8, 9)
	}
	w.sync(a, b)
	w.stalled = false
	w.pardon(5, 1, 2, 3, 4, 6)
	for turn := range 21 {
		if admin := 3 + turn%7; w.mesh.Roster().Authority().IsAdmin(w.key(admin).Public()) {
			_ = w.tryApprove(admin, w.mesh, "")
		}
	}
	w.expect("later")
	retired := slices.IndexFunc(w.logged(), func(c roster.Change) bool { return len(c.DropAdmins) == 3 })
	if added := slices.IndexFunc(w.logged(), func(c roster.Change) bool { return len(c.Add) > 0 }); retired < 0 || added < retired {
		t.Errorf("the retirement is change %d, and what was saved behind it is change %d", retired, added)
	}
}

func TestAWaitingQuorumDoesNotHoldUpAThaw(t *testing.T) {
	w := newWorld(t, 5, 0)
	w.propose(1, w.mesh, roster.Change{Quorum: new(5)})
	desk := w.mesh.Clone()
	w.propose(5, w.mesh, w.add("one"))
	w.records[5] = nil
	w.propose(5, desk, w.add("other"))
	w.sync(desk)
	w.approve(w.mesh, w.propose(1, w.mesh, w.retiring(5)), 2, 3, 4)
	if w.routine(2, 3, 4); w.mesh.Frozen() || len(w.mesh.Roster().Authority().Admins) != 4 {
		t.Fatalf("the thaw did not land\n%s", w)
	}
}

func TestNoToolSavesARivalOfWhatAWaitingReseatAdopts(t *testing.T) {
	for _, vouchers := range []error{errSilent, nil} {
		w := bereft(t, 9)
		ids := w.split([]int{1, 2, 3}, []int{4})
		w.reseat(1)
		w.stalled = vouchers != nil
		for turn := range 10 {
			s := w.begin(4+turn%5, w.mesh)
			s.CheckVouchers = func(bool) error { return vouchers }
			if w.listed(ids[1]) {
				w.must(s.Approve(w.item(ids[1])))
			}
			_ = w.finish(s, w.mesh, signer.Options{})
		}
		if vouchers == nil {
			w.expect("d1")
			continue
		}
		w.persist(1, 2, 3, 4, 5, 6, 7, 8, 9)
		w.expectReseated(true)
	}
}
