package signer_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestRejectingAReplacementTakesBackItsRemovalBesideAnothers(t *testing.T) {
	w := newWorld(t, 9, 0)
	removal, swap := w.propose(1, w.mesh, w.remove(laptop)), w.propose(2, w.mesh, w.replace(laptop, "spare"))
	w.approve(w.mesh, swap, 3, 4)
	w.reject(removal, 1)
	if w.reject(swap, 2, 3, 4); len(w.mesh.Removals()) > 0 {
		t.Fatalf("%d signatures still count", len(w.mesh.Removals()[0].Signers))
	}
}

const thief, mislaid = "clinic-2-device-2", "clinic-3-device-2"

func twoMissing(t *testing.T) (w *world, both roster.Change) {
	w = newWorld(t, 9, 0)
	w.quarantine(thief, mislaid)
	return w, roster.Change{Remove: []wire.Key{w.org.Key(thief), w.org.Key(mislaid)}}
}

func (w *world) callOff(admin int, device string) {
	s := w.begin(admin, w.mesh)
	alarm, _ := s.FalseAlarm(w.org.Key(device))
	s.Reject(alarm)
	w.must(w.finish(s, w.mesh, signer.Options{}))
}

func (w *world) onlyTheThief(suspended []wire.Key) bool {
	return slices.Equal(suspended, []wire.Key{w.org.Key(thief)})
}

func TestWhatIsLeftOfAListIsNotCalledRejected(t *testing.T) {
	w, both := twoMissing(t)
	w.propose(1, w.mesh, both)
	w.callOff(1, mislaid)
	if sit := signer.Survey(w.mesh); len(sit.Notes) > 0 || len(sit.Waiting) != 1 || !w.onlyTheThief(w.mesh.Suspended()) {
		t.Errorf("%d changes wait, and the survey says %q", len(sit.Waiting), sit.Notes)
	}
}

func TestRejectingAWrongListLeavesTheRightRemovalBe(t *testing.T) {
	w, both := twoMissing(t)
	right, wrong := w.propose(1, w.mesh, w.remove(thief)), w.propose(2, w.mesh, both)
	if slices.Contains(w.item(wrong).Clears(), w.org.Key(thief)) {
		t.Error("rejecting the list would dismiss the theft's report")
	}
	w.reject(wrong, 3, 4, 5, 6, 7)
	if !w.listed(right) || w.listed(wrong) || !w.onlyTheThief(w.mesh.Suspended()) {
		t.Fatalf("%d devices are suspended, and these wait: %+v", len(w.mesh.Suspended()), signer.Survey(w.mesh).Waiting)
	}
	w.stalled = true
	if w.approve(w.mesh, right, 3, 4, 5, 6); !w.mesh.Barred(w.org.Key(thief)) || w.listed(wrong) {
		t.Fatal("the thief is not cut off, or the rejected list waits again")
	}
	w.stalled = false
	w.routine(3, 4, 5, 6, 7, 3, 4, 5, 6, 7)
	w.expect("-"+thief, mislaid)
}

func TestAFalseAlarmThatArrivesAloneFreesNoOtherDevice(t *testing.T) {
	w, both := twoMissing(t)
	id := w.propose(1, w.mesh, both)
	if waiting := signer.Survey(w.mesh).Waiting; len(waiting) != 1 || waiting[0].ID != id {
		t.Errorf("%d changes wait", len(waiting))
	}
	clinic := w.mesh.Clone()
	w.callOff(1, mislaid)
	_, err := clinic.Add(chain.Bundle{Withdrawals: w.mesh.Withdrawals()})
	if w.must(err); !w.onlyTheThief(clinic.Suspended()) {
		t.Errorf("the clinic suspends %d devices", len(clinic.Suspended()))
	}
}

func TestAListUnderQuarantineStaysOneChange(t *testing.T) {
	w, both := twoMissing(t)
	w.stalled = true
	w.approve(w.mesh, w.propose(1, w.mesh, both), 2, 3, 4, 5)
	if c := w.mesh.Certificates(both.Remove...); len(w.mesh.Unlogged()) != 2 || !c[0].Deciding() || len(signer.Survey(w.mesh).Waiting) != 1 {
		t.Errorf("there are %d certificates, and %d changes wait", len(c), len(signer.Survey(w.mesh).Waiting))
	}
}

func TestRejectingTwoListsReleasesTheDeviceThatTheyShare(t *testing.T) {
	for _, second := range []int{1, 2} {
		w, both := twoMissing(t)
		one := w.propose(1, w.mesh, both)
		other := w.propose(second, w.mesh, roster.Change{Remove: []wire.Key{both.Remove[0], w.org.Key("clinic-4-device-2")}})
		for admin := 3; admin <= 7; admin++ {
			w.reject(one, admin)
			w.reject(other, admin)
		}
		if waiting := signer.Survey(w.mesh).Waiting; len(w.mesh.Suspended())+len(waiting) > 0 {
			t.Errorf("%d devices are suspended, and %d changes wait", len(w.mesh.Suspended()), len(waiting))
		}
	}
}

func TestARejectedListStaysRejectedOnceAShorterRemovalIsWithdrawn(t *testing.T) {
	for _, early := range []bool{false, true} {
		w, both := twoMissing(t)
		short, wrong := w.propose(1, w.mesh, w.remove(thief)), w.propose(2, w.mesh, both)
		if early {
			w.reject(short, 1)
		}
		w.reject(wrong, 3, 4, 5, 6, 7)
		if w.reject(short, 1); w.listed(wrong) || len(w.mesh.Suspended()) > 0 {
			t.Errorf("%d devices are suspended, and the list waits: %v", len(w.mesh.Suspended()), w.listed(wrong))
		}
		if w.propose(8, w.mesh, both); !w.listed(wrong) || len(w.mesh.Suspended()) != 2 {
			t.Error("another admin cannot ask for it again")
		}
	}
}
