package signer_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func (w *world) quorum() int { return w.mesh.Roster().Authority().K }

// signAgainst has admins sign against the texted device at another, and propose no entry.
func (w *world) signAgainst(at *chain.Ledger, admins ...int) {
	w.Helper()
	for _, admin := range admins {
		s := w.begin(admin, at)
		item, err := s.Prepare(signer.Proposal{Change: w.remove(texted)})
		w.must(err)
		w.must(s.Approve(item))
		_ = w.finish(s, at, signer.Options{FollowOnly: true})
	}
}

func (w *world) raiseToSeven() {
	w.Helper()
	if w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Quorum: new(7)}), 2, 3, 4, 5); w.quorum() != 7 {
		w.Fatalf("the quorum has not risen\n%s", w)
	}
}

// expectQuorumOf has admins sign in turn. Only the last removes the device: at the mesh, in a tool, by a file or by a text.
func (w *world) expectQuorumOf(k int) {
	w.Helper()
	key, before := w.org.Key(texted), w.mesh.Clone()
	for admin := 1; admin <= k; admin++ {
		w.signAgainst(w.mesh, admin)
		tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
		w.must(err)
		byFile := before.Clone()
		_, _ = byFile.Add(w.mesh.Export(false))
		byText, _ := w.read(before.Clone(), w.text(w.mesh))
		for where, barred := range map[string]bool{"mesh": w.mesh.Barred(key), "tool": tool.Barred(key), "file": byFile.Barred(key), "text": byText} {
			if barred != (admin == k) {
				w.Fatalf("%s: with %d signatures of %d, barred is %v", where, admin, k, barred)
			}
		}
	}
}

func TestARemovalThatWaitedThroughARiseNeedsTheNewQuorum(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		for name, rise := range map[string]struct {
			admins, to int
			change     func(w *world) roster.Change
		}{
			"set quorum": {9, 7, func(*world) roster.Change { return roster.Change{Quorum: new(7)} }},
			"admin add":  {9, 6, func(w *world) roster.Change { return roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin10")}} }},
			"a seating": {10, 6, func(w *world) roster.Change {
				return roster.Change{
					AddAdmins: []roster.Admin{w.org.Admin("admin11"), w.org.Admin("admin12")}, DropAdmins: []wire.Key{w.key(8).Public(), w.key(10).Public()},
				}
			}},
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorldIn(t, format, rise.admins, 0)
				w.signAgainst(w.mesh, 9)
				w.approve(w.mesh, w.propose(1, w.mesh, rise.change(w)), 2, 3, 4, 5, 6, 1, 2, 3, 4, 5)
				if w.quorum() != rise.to {
					t.Fatalf("the quorum is %d\n%s", w.quorum(), w)
				}
				w.reject(chain.RemovalID(w.remove(texted).Remove).Short(), 9)
				w.expectQuorumOf(rise.to)
			})
		}
	})
}

func TestASoleAdminRemovesNothingOnceThereAreTwo(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 1, 0)
		second := roster.Change{AddAdmins: []roster.Admin{w.org.Admin("admin2")}}
		body := chain.Body{Changes: []roster.Change{w.org.Change(second)}}
		if format == 3 {
			body.Handover = w.remove(texted).Remove
		}
		_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Accept(w.org.Head.Extend(chain.Header{Slot: chain.Slot{Step: 1}}, body))}})
		w.must(err)
		w.expectQuorumOf(2)
	})
}

func TestAdminsWhoWithdrewBeforeARiseNeedTheNewQuorum(t *testing.T) {
	w := newWorld(t, 9, 0)
	for _, alarm := range [][]int{{1, 2, 3}, {4, 5}} {
		w.signAgainst(w.mesh, alarm...)
		w.reject(chain.RemovalID(w.remove(texted).Remove).Short(), alarm...)
	}
	w.raiseToSeven()
	w.expectQuorumOf(7)
}

func TestAnOrderThatAClinicObeyedAcrossARiseStandsEverywhere(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		for name, story := range map[string]func(w *world, clinic *chain.Ledger){
			"signed as the quorum rose": func(w *world, clinic *chain.Ledger) {
				w.signAgainst(clinic, 6, 7, 8, 9)
				w.raiseToSeven()
				w.signAgainst(clinic, 5)
			},
			"begun at head office": func(w *world, clinic *chain.Ledger) {
				w.signAgainst(w.mesh, 9)
				w.raiseToSeven()
				w.signAgainst(clinic, 5, 6, 7, 8, 9)
			},
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorldIn(t, format, 9, 0)
				clinic, key := w.mesh.Clone(), w.org.Key(texted)
				if story(w, clinic); !clinic.Barred(key) {
					t.Fatal("the clinic has no order")
				}
				if barred, err := w.read(w.mesh.Clone(), w.text(clinic)); !barred {
					t.Errorf("it does not stand as a text: %v", err)
				}
				// The clinic catches up first, and another removal waits there.
				pull(clinic, w.mesh)
				_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(laptop).Remove, w.key(1))}})
				w.must(err)
				if _, _ = w.mesh.Add(clinic.Export(false)); !w.mesh.Barred(key) {
					t.Fatal("it does not stand as a file")
				}
				tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
				if w.must(err); !tool.Barred(key) {
					t.Error("an admin's tool does not see it")
				}
			})
		}
	})
}

func TestATextSaysWhichKeyOfAListAFormerQuorumRemoved(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.signAgainst(w.mesh, 9)
	clinic, both := w.mesh.Clone(), []wire.Key{w.org.Key(texted), w.org.Key(laptop)}
	w.raiseToSeven()
	_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(both, w.org.Admins[:4]...)}})
	w.must(err)
	pull(clinic, w.mesh)
	if barred, err := w.read(w.mesh, w.text(clinic)); !barred || w.mesh.Barred(both[1]) {
		t.Errorf("barred %v: %v", w.mesh.BarredKeys(), err)
	}
}

// The clinic's own quorum is the former one, so its file names no key as removed by a former quorum.
func TestAFileFromAClinicThatMissedOnlyTheLastRiseIsFollowed(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.land(roster.Change{Quorum: new(6)}, 1, 2, 3, 4, 5)
	clinic := w.mesh.Clone()
	w.land(roster.Change{Quorum: new(7)}, 1, 2, 3, 4, 5, 6)
	w.signAgainst(clinic, 1, 2, 3, 4, 5, 6)
	_, err := clinic.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(w.remove(laptop).Remove, w.key(1))}})
	w.must(err)
	if _, _ = w.mesh.Add(clinic.Export(false)); !w.mesh.Barred(w.org.Key(texted)) {
		t.Error("its order stands only there")
	}
}

// dipAtHeadOffice has five of a quorum of six sign at a clinic that has missed both its fall to five and its return.
func dipAtHeadOffice(t *testing.T, format uint64) (w *world, clinic *chain.Ledger) {
	w = newWorldIn(t, format, 9, 6)
	clinic = w.mesh.Clone()
	w.land(roster.Change{Quorum: new(5)}, 1, 2, 3, 4, 5, 6)
	w.land(roster.Change{Quorum: new(6)}, 1, 2, 3, 4, 5)
	w.signAgainst(clinic, 1, 2, 3, 4, 5)
	return w, clinic
}

func TestNothingRemovesADeviceByAQuorumThatCameAndWent(t *testing.T) {
	for name, meet := range map[string]func(w *world, clinic *chain.Ledger){
		"the clinic's file":     func(w *world, clinic *chain.Ledger) { _, _ = w.mesh.Add(clinic.Export(false)) },
		"the clinic catches up": func(w *world, clinic *chain.Ledger) { pull(clinic, w.mesh) },
		"its file and its text": func(w *world, clinic *chain.Ledger) {
			_, _ = w.mesh.Add(clinic.Export(false))
			_, _ = w.read(w.mesh, w.text(clinic))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, format := range []uint64{3, 4} {
				w, clinic := dipAtHeadOffice(t, format)
				key := w.org.Key(texted)
				meet(w, clinic)
				w.sync(clinic)
				for _, l := range []*chain.Ledger{clinic, w.mesh} {
					if removal, _ := l.Removal(key); len(removal.Signers) != 5 || l.Barred(key) {
						t.Fatalf("five of six: %+v", removal)
					}
				}
				w.signAgainst(clinic, 6)
				if w.sync(clinic); !clinic.Barred(key) || !w.mesh.Barred(key) {
					t.Error("the sixth does not remove it everywhere")
				}
			}
		})
	}
}

func TestASiteThatPassesADipFollowsAnOrderThatWasObeyedInIt(t *testing.T) {
	chaintest.InBothFormats(t, func(t *testing.T, format uint64) {
		w := newWorldIn(t, format, 9, 6)
		clinic, other := w.mesh.Clone(), w.mesh.Clone()
		w.land(roster.Change{Quorum: new(5)}, 1, 2, 3, 4, 5, 6)
		pull(other, w.mesh)
		w.land(roster.Change{Quorum: new(6)}, 1, 2, 3, 4, 5)
		w.signAgainst(clinic, 1, 2, 3, 4, 5)
		pull(other, clinic)
		pull(clinic, w.mesh)
		key := w.org.Key(texted)
		if clinic.Barred(key) || !other.Barred(key) {
			t.Fatal("only the site that stopped at the quorum of five should bar it yet")
		}
		for _, l := range []*chain.Ledger{clinic, w.mesh} {
			if pull(l, other); !l.Barred(key) {
				t.Error("its order is not followed")
			}
		}
	})
}
