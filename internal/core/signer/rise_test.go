package signer_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// rises are the ways in which the quorum goes up, each with the number of admins that it starts from.
var rises = map[string]struct {
	admins int
	change func(w *world) roster.Change
}{
	"set quorum": {9, func(*world) roster.Change { return roster.Change{Quorum: new(7)} }},
	"admin add":  {9, func(w *world) roster.Change { return roster.Change{AddAdmins: w.newcomers()[:1]} }},
	"a seating":  {10, (*world).replaceTwoOfTen},
}

func (w *world) newcomers() []roster.Admin {
	return []roster.Admin{{Key: w.key(11).Public(), Name: "admin11"}, {Key: w.key(12).Public(), Name: "admin12"}}
}

// replaceTwoOfTen takes the quorum from six to five, and its seating takes it back up.
func (w *world) replaceTwoOfTen() roster.Change {
	return roster.Change{AddAdmins: w.newcomers(), DropAdmins: []wire.Key{w.key(8).Public(), w.key(10).Public()}}
}

func (w *world) quorum() int { return w.mesh.Roster().Authority().K }

// signAgainst has admins sign against the laptop at a device, and hands over no vote.
func (w *world) signAgainst(at *chain.Ledger, admins ...int) {
	w.Helper()
	for _, admin := range admins {
		s := w.begin(admin, at)
		item, err := s.Prepare(signer.Proposal{Change: w.remove(laptop)})
		w.must(err)
		w.must(s.Approve(item))
		r, err := s.Sign(signer.Options{FollowOnly: true})
		w.must(err)
		_, err = at.Add(r.Bundle)
		w.must(err)
	}
}

func TestARemovalThatWaitedThroughARiseNeedsTheNewQuorum(t *testing.T) {
	for name, rise := range rises {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, rise.admins, 0)
			w.signAgainst(w.mesh, 9)
			w.approve(w.mesh, w.propose(1, w.mesh, rise.change(w)), 2, 3, 4, 5, 6, 1, 2, 3, 4, 5)
			if w.quorum() <= 5 {
				t.Fatalf("the quorum has not risen\n%s", w)
			}
			for admin := 1; admin < w.quorum(); admin++ {
				if w.mesh.Barred(w.org.Key(laptop)) {
					t.Fatalf("%d signatures of %d removed the device", admin, w.quorum())
				}
				w.signAgainst(w.mesh, admin)
			}
			if !w.mesh.Barred(w.org.Key(laptop)) {
				t.Fatal("the new quorum did not remove the device")
			}
		})
	}
}

// Admin5 gave the first of five signatures, and has not heard of the rest. No date ever arrives.
func TestARiseWaitsForAnOrderThatWasCompletedOutOfSight(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.signAgainst(w.mesh, 5)
	rise := w.propose(1, w.mesh, roster.Change{Quorum: new(7)})
	w.approve(w.mesh, rise, 2, 3, 4)
	if held := w.tryApprove(5, w.mesh, rise); wire.Reason(held) != safety.ErrHandover || w.quorum() != 5 {
		t.Fatalf("held back by %v\n%s", held, w)
	}
	order := w.org.Order([]wire.Key{w.org.Key(laptop)}, w.key(6), w.key(7), w.key(8), w.key(9))
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{order}})
	w.must(err)
	if w.persist(5, 1, 2, 3, 4, 6, 7); w.quorum() != 7 {
		t.Fatalf("the quorum has not risen\n%s", w)
	}
	w.expect("-" + laptop)
}

func TestASeatingThatWaitsForARemovalHoldsNothingElseUp(t *testing.T) {
	w := newWorld(t, 10, 0)
	w.approve(w.mesh, w.propose(1, w.mesh, w.replaceTwoOfTen()), 2, 3, 4, 5, 6)
	w.signAgainst(w.mesh, 9)
	w.approve(w.mesh, w.propose(9, w.mesh, w.add("d")), 1, 2, 3, 4)
	w.expect("d", laptop)
}

func TestNoAdminVotesForARiseThatHandsOverAnUndecidedRemoval(t *testing.T) {
	w := newWorld(t, 9, 0)
	rise := w.riseAsEarlierReleasesDo(1)
	w.approve(w.mesh, rise, 2, 3, 4, 5, 6)
	if w.signAgainst(w.mesh, 1, 2, 3, 4, 5); w.quorum() != 7 || w.mesh.Barred(w.org.Key(laptop)) {
		t.Fatalf("the quorum is %d\n%s", w.quorum(), w)
	}
}

// riseAsEarlierReleasesDo has some admins vote for a quorum of seven, in an entry that hands over the laptop's removal.
func (w *world) riseAsEarlierReleasesDo(admins ...int) (id string) {
	w.Helper()
	c := roster.Change{Quorum: new(7)}
	e, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Changes: []roster.Change{c}, Handover: []wire.Key{w.org.Key(laptop)}})
	w.must(err)
	for _, admin := range admins {
		_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(e, w.key(admin))}})
		w.must(err)
	}
	w.seal()
	return c.ID().Short()
}
