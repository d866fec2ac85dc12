package signer_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// turnedDown has three admins agree to a reseat, and five others reject it.
func turnedDown(t *testing.T) (w *world, id string) {
	w = newWorld(t, 9, 0)
	id = w.reseat(1)
	w.approve(w.mesh, id, 2, 3)
	w.reject(id, 5, 6, 7, 8, 9)
	return w, id
}

func TestFiveRejectionsFreeThoseWhoAgreedToAReseat(t *testing.T) {
	w, _ := turnedDown(t)
	id, _ := w.tryPropose(5, w.mesh, signer.Proposal{Change: w.add("d")})
	for range 2 {
		for _, admin := range []int{6, 7, 8, 1, 5} {
			if !w.has("d") {
				_ = w.tryApprove(admin, w.mesh, id) // the first may have to wait for the others' denials
			}
		}
	}
	w.expect("d")
	w.persist(1, 2, 3)
	if waiting := w.begin(4, w.mesh).Survey().Waiting; len(waiting) > 0 {
		t.Errorf("%q still waits\n%s", waiting[0].Summary, w)
	}
	w.expectReseated(false)
}

func TestAReseatThatWasTurnedDownCanBeProposedAgain(t *testing.T) {
	for _, proposer := range []int{1, 4, 5} {
		w, _ := turnedDown(t)
		w.stalled = true
		id, _ := w.tryReseat(proposer, w.mesh, "clinic-1-device-1")
		for range 4 {
			for _, admin := range []int{1, 2, 3, 4, 5, 6, 7} {
				if !w.mesh.Roster().Authority().IsVoucher(w.org.Key("clinic-1-device-1")) {
					_ = w.tryApprove(admin, w.mesh, id)
				}
			}
		}
		w.expectReseated(true)
	}
}

func TestThoseWhoAgreedToARejectedReseatWaitForNoRejecter(t *testing.T) {
	for _, agents := range [][]int{nil, {1, 2, 3}} {
		w := newWorld(t, 9, 0)
		id := w.reseat(1)
		w.approve(w.mesh, id, 2, 3)
		for admin := 5; admin <= 9; admin++ {
			w.reject(id, admin)
			w.agents(agents...)
		}
		w.approve(w.mesh, w.propose(1, w.mesh, w.add("d")), 2, 3, 4, 9)
		w.expect("d")
	}
}

func TestTwoRejectionsCallNoReseatOff(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.reseat(1)
	w.reject(id, 8, 9)
	w.agents(1, 2, 3, 4, 5, 6, 7, 8, 9)
	w.approve(w.mesh, id, 2, 3, 4, 5, 6, 7, 1, 2, 3, 4)
	w.expectReseated(true)
}

func TestAReseatGoesOnOnceARejecterRelents(t *testing.T) {
	w := newWorld(t, 9, 0)
	id := w.reseat(1)
	w.reject(id, 7, 8, 9)
	if held := w.tryApprove(2, w.mesh, id); !errors.Is(held, signer.ErrReseat) || !strings.Contains(held.Error(), "admin7, admin8, admin9 rejected") {
		t.Errorf("an approver is told: %v", held)
	}
	w.approve(w.mesh, id, 7, 1, 2, 3, 4, 5, 6, 7, 1, 2, 3)
	w.expectReseated(true)
}

// Two liars could have saved the removal, and had it sealed.
func TestAReseatPastAWithdrawnRemovalTakesTheOwnersWord(t *testing.T) {
	w := newWorld(t, 9, 0)
	alarm := w.propose(1, w.mesh, w.remove(laptop))
	w.approve(w.mesh, alarm, 2, 3)
	w.reject(alarm, 1, 2, 3)
	w.stalled = true
	keys := []wire.Key{w.org.Key("clinic-2-gateway")}
	_, _ = w.tryPropose(1, w.mesh, signer.Proposal{Change: w.begin(1, w.mesh).Reseating(keys), Reseat: true})
	if w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9); slices.Equal(w.mesh.Roster().Authority().Vouchers, keys) {
		t.Fatal("the reseat lands on trust, unasked")
	}
	if err := w.tryApprove(4, w.mesh, ""); !errors.Is(err, signer.ErrTrustsDenials) {
		t.Fatalf("it is held up by something else: %v", err)
	}
}

func TestAReseatThatIsTurnedDownAndCalledOffNoLongerWaits(t *testing.T) {
	w := newWorld(t, 3, 0)
	id := w.reseat(1)
	if w.reject(id, 1, 2, 3); w.listed(id) {
		t.Errorf("it still waits: %v\n%s", w.item(id).Notes, w)
	}
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("d")), 2)
	w.expect("d")
	w.expectReseated(false)
}
