package signer_test

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// signRemoval has admins sign against a device, and propose no entry. Each prompt must say whether that cuts it off.
func (w *world) signRemoval(at *chain.Ledger, admins ...int) (barred bool) {
	w.Helper()
	for _, admin := range admins {
		s := w.begin(admin, at)
		item, err := s.Prepare(signer.Proposal{Change: w.remove(texted)})
		w.must(err)
		prompt := strings.Join(s.Suspensions([]signer.Item{item}), "\n")
		w.must(s.Approve(item))
		_ = w.finish(s, at, signer.Options{FollowOnly: true})
		if barred = at.Barred(w.org.Key(texted)); barred != strings.Contains(prompt, "cuts off") {
			w.Fatalf("admin%d was told %q, and barred is %v", admin, prompt, barred)
		}
	}
	return barred
}

func (w *world) pardon(convict int, admins ...int) {
	w.Helper()
	for turn := 0; w.mesh.Frozen(); turn++ {
		if turn == 3*len(admins) {
			w.Fatalf("still frozen\n%s", w)
		}
		s := w.begin(admins[turn%len(admins)], w.mesh)
		item, err := s.PreparePardon(w.key(convict).Public())
		w.must(err)
		w.must(s.Approve(item))
		_ = w.finish(s, w.mesh, signer.Options{})
	}
}

func TestAConvictsSignatureCountsTowardsNoRemoval(t *testing.T) {
	for _, format := range []uint64{4, 5} {
		for _, last := range []int{5, 9} {
			t.Run(fmt.Sprintf("format %d, completed by admin%d", format, last), func(t *testing.T) {
				w := newWorldIn(t, format, 9, 0)
				w.signRemoval(w.mesh, 9, 1, 2, 3)
				unaware := w.mesh.Clone()
				delete(w.records, 9)
				if w.doubleSign(9); w.signRemoval(w.mesh, 4, 9) {
					t.Fatal("four admins and a convict removed it")
				}
				if _, _ = unaware.Add(chain.Bundle{Orders: w.mesh.Orders()}); unaware.Barred(w.org.Key(texted)) {
					t.Fatal("a device without the evidence removed it")
				}
				if last == 9 {
					w.pardon(9, 5, 6, 7, 8, 4)
				}
				if w.sync(unaware); w.mesh.Barred(w.org.Key(texted)) {
					t.Fatal("the convict's signature has come to count again")
				}
				if !w.signRemoval(w.mesh, last) {
					t.Fatal("a fifth admin in good standing did not remove it")
				}
			})
		}
	}
}

func TestADeviceWithTheEvidenceCompletesNoRemovalWithAConvict(t *testing.T) {
	for _, format := range []uint64{4, roster.LatestFormat} {
		w := newWorldIn(t, format, 9, 0)
		unaware := w.mesh.Clone()
		w.signRemoval(w.mesh, 1, 2, 3, 4)
		w.doubleSign(9)
		delete(w.records, 9)
		w.signRemoval(unaware, 9)
		if w.sync(unaware); !w.mesh.Frozen() || w.mesh.Barred(w.org.Key(texted)) || unaware.Barred(w.org.Key(texted)) {
			t.Fatalf("in format %d, four admins and a convict removed it\n%s", format, w)
		}
	}
}

func TestAConvictMakesUpARemovalsQuorumIfTooFewAreLeft(t *testing.T) {
	w := newWorld(t, 3, 3)
	if w.doubleSign(3); !w.signRemoval(w.mesh, 1, 2, 3) {
		t.Fatal("all the admins together cannot remove a device")
	}
}

func TestAPardonRevivesNoApproval(t *testing.T) {
	for _, format := range []uint64{4, 5} {
		w := newWorldIn(t, format, 9, 0)
		desk := w.mesh.Clone()
		id := w.propose(9, w.mesh, w.add("guest"))
		w.approve(w.mesh, id, 1, 2, 3)
		delete(w.records, 9)
		w.propose(9, desk, w.add("rival"))
		w.sync(desk)
		s := w.begin(4, w.mesh)
		w.must(s.Approve(w.item(id)))
		_ = w.finish(s, w.mesh, signer.Options{FollowOnly: true}) // the freeze holds its entry
		if w.pardon(9, 5, 6, 7, 8, 4); w.has("guest") || w.item(id).Decided {
			t.Fatalf("in format %d, the pardon decided a change that four admins had approved", format)
		}
		w.approve(w.mesh, id, 9)
		w.routine(1, 2, 3, 4, 5, 6, 7, 8)
		w.expect("guest")
	}
}

func TestTheAdviceOnAFreezeCanBeFollowed(t *testing.T) {
	for admins, thaws := range map[int]bool{9: true, 2: false} {
		w := newWorld(t, admins, 0)
		for _, name := range []string{"one", "other"} {
			_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(chaintest.Child(w.org.Head, w.add(name)).Entry, w.key(1), w.key(2))}})
			w.must(err)
		}
		sit := signer.Survey(w.mesh)
		notes, who := strings.Join(sit.Notes, "\n"), sit.Convicted[0]+" "+sit.Convicted[1]
		if !strings.Contains(notes, "qmesh pardon "+who) || strings.Contains(notes, "qmesh thaw "+who) != thaws {
			t.Errorf("with %d admins the advice is %q", admins, notes)
		}
	}
}

func TestAPardonedAdminsOtherCommandRevivesNoRemoval(t *testing.T) {
	w := newWorld(t, 9, 0)
	dark := w.mesh.Clone()
	w.signRemoval(w.mesh, 9, 1, 2, 3)
	w.signRemoval(dark, 4)
	original := w.records[9]
	delete(w.records, 9)
	w.doubleSign(9)
	w.sync(dark)
	w.pardon(9, 5, 6, 7, 8, 4)
	w.records[9] = original
	if w.propose(9, w.mesh, w.add("unrelated")); w.mesh.Barred(w.org.Key(texted)) {
		t.Fatal("it removed the device")
	}
	if !w.signRemoval(w.mesh, 9) {
		t.Fatal("asking again did not")
	}
}
