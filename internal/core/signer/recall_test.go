package signer_test

import (
	"errors"
	"testing"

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

// This is expected to fail: it passes while the bug shows. Only the last to reject it has denied the motion.
func TestKnownThoseWhoAgreedToARejectedReseatWaitForItsFirstRejecters(t *testing.T) {
	w, id := turnedDown(t)
	w.reject(id, 1)
	if _, held := w.tryPropose(1, w.mesh, signer.Proposal{Change: w.add("d")}); !errors.Is(held, signer.ErrReseat) {
		t.Errorf("the bug is gone: %v", held)
	}
}
