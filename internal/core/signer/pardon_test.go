package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func (w *world) doubleSign(admin int) {
	site := w.mesh.Clone()
	w.propose(admin, w.mesh, w.add("one"))
	delete(w.records, admin)
	w.propose(admin, site, w.add("other"))
	w.sync(site)
}

// pardonByFour freezes the log, and has four admins sign the double-signer's pardon.
func (w *world) pardonByFour() (id string) {
	w.doubleSign(9)
	s := w.begin(1, w.mesh)
	item, err := s.PreparePardon(w.key(9).Public())
	w.must(err)
	w.must(s.Approve(item))
	w.must(w.finish(s, w.mesh, signer.Options{}))
	w.approve(w.mesh, item.ID, 2, 3, 4)
	return item.ID
}

func TestARejectedPardonCountsForNothing(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.pardonByFour()
	old := w.mesh.Clone()
	if w.reject(id, 1, 2, 3, 4); w.listed(id) {
		t.Error("all its signers have rejected it, and it waits")
	}
	w.decide(5, id, true)
	if w.sync(old); !w.mesh.Frozen() {
		t.Fatal("one standing signature has pardoned the double-signer")
	}
	for range 2 {
		for admin := 1; admin <= 5; admin++ {
			w.decide(admin, id, true)
		}
	}
	w.expect()
}

func TestAThawFollowsARejectedPardon(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.reject(w.pardonByFour(), 1, 2, 3, 4)
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 5)
	w.expect()
}

// Growth from one admin takes all nine to lower the quorum. The last of them signs that and a rival, and goes away.
func TestAThawNeedsNoConvictOnceTheLowerQuorumIsSaved(t *testing.T) {
	everyone := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, c := range map[string]struct {
		sign  func(w *world, at *chain.Ledger)
		lands []string
	}{
		"alone": {func(w *world, at *chain.Ledger) { w.approve(at, "", everyone...) }, nil},
		"beside a change": {func(w *world, at *chain.Ledger) {
			w.propose(1, at, w.add("beside"))
			w.approve(at, "", slices.Repeat(everyone, 2)...)
		}, []string{"beside"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			var growth roster.Change
			for _, i := range everyone[1:] {
				growth.AddAdmins = append(growth.AddAdmins, w.org.Admin(fmt.Sprint("admin", i)))
			}
			w.propose(1, w.mesh, growth)
			one, other := w.mesh.Clone(), w.mesh.Clone()
			c.sign(w, one)
			delete(w.records, 9)
			w.propose(9, other, w.add("rival"))
			pull(one, other)
			if w.sync(one); !w.mesh.Frozen() {
				t.Fatal("the log is not frozen")
			}
			w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 5)
			w.expect(append(c.lands, "-rival")...)
		})
	}
}

func TestAThawNeedsNoConvictOnceASeatingIsSaved(t *testing.T) {
	w := newWorld(t, 5, 0)
	replace := roster.Change{
		DropAdmins: []wire.Key{w.key(4).Public(), w.key(5).Public()}, AddAdmins: []roster.Admin{w.org.Admin("admin6"), w.org.Admin("admin7")},
	}
	w.approve(w.mesh, w.propose(1, w.mesh, replace), 2, 3)
	one, other := w.mesh.Clone(), w.mesh.Clone()
	w.approve(one, "", 1, 2, 3)
	delete(w.records, 3)
	w.propose(3, other, w.add("rival"))
	pull(one, other)
	if w.sync(one); !w.mesh.Frozen() {
		t.Fatal("the log is not frozen")
	}
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(3).Public()}}, 1, 2, 6, 7)
	w.expect("-rival")
}

var errSilent = errors.New("the vouchers do not answer")

// frozenOverASavedEntry has the vouchers fall silent before they seal an entry, and then freezes the log.
func frozenOverASavedEntry(t *testing.T) *world {
	w := bereft(t, 9)
	c := w.add("saved")
	c.Quorum = new(6) // so no thaw can follow it before its seal
	site := w.mesh.Clone()
	w.approve(site, w.propose(1, site, c), 2, 3, 4, 5)
	w.doubleSign(9)
	w.sync(site)
	return w
}

// pardonChecking has five admins pardon admin9 with tools that get one answer about the vouchers.
func (w *world) pardonChecking(vouchers error) (held error) {
	for admin := 1; admin <= 5; admin++ {
		s := w.begin(admin, w.mesh)
		s.CheckVouchers = func(bool) error { return vouchers }
		item, err := s.PreparePardon(w.key(9).Public())
		w.must(err)
		w.must(s.Approve(item))
		held = w.finish(s, w.mesh, signer.Options{})
	}
	return held
}

func TestAThawWaitsForAReseatIfItWouldRivalASavedEntry(t *testing.T) {
	w := frozenOverASavedEntry(t)
	if held := w.pardonChecking(errSilent); !errors.Is(held, errSilent) {
		t.Errorf("the thaw is held by: %v", held)
	}
	s := w.begin(6, w.mesh)
	if pardon, _ := s.PreparePardon(w.key(9).Public()); !s.RivalsASavedEntry(pardon) {
		t.Error("a desk would not ask the vouchers")
	}
	w.reseat(1)
	w.persist(1, 2, 3, 4, 5, 6, 7, 8)
	w.stalled = false
	w.persist(1, 2, 3, 4, 5, 6, 7, 8)
	if !w.mesh.Frozen() || slices.Contains(w.records[1].Pardons, w.mesh.PardonID(w.key(9).Public())) {
		t.Fatal("the pardon from before the reseat has not lapsed")
	}
	w.pardon(9, 1, 2, 3, 4, 5, 6)
	w.expectReseated(true)
	w.expect("saved")
}

func TestAThawRivalsASavedEntryWhileTheVouchersAnswer(t *testing.T) {
	w := frozenOverASavedEntry(t)
	w.stalled = false
	w.must(w.pardonChecking(nil))
	w.expect("saved")
}
