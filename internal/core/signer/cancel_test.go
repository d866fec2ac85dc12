package signer_test

import (
	"testing"

	"qmesh/internal/core/signer"
)

// cancel is "reject --undo", or approving the id that it prints.
func (w *world) cancel(id string, admins ...int) {
	w.Helper()
	for _, admin := range admins {
		s := w.begin(admin, w.mesh)
		w.must(s.Cancel(w.item(id)))
		_ = w.finish(s, w.mesh, signer.Options{})
	}
}

// Their rejections cover the slot of the cancellation, so those who have signed behind it cannot go back to it.
func TestAChangeQueuedBehindACancellationLands(t *testing.T) {
	w := newWorld(t, 9, 0)
	typo := w.propose(1, w.mesh, w.tag(laptop, "oops"))
	w.approve(w.mesh, typo, 2)
	w.cancel(typo, 1, 3)
	w.approve(w.mesh, w.propose(5, w.mesh, w.add("later")), 6, 7, 8, 9)
	for _, admin := range []int{2, 4, 5, 6, 7, 8, 9} {
		if !w.cancelled(typo) {
			w.cancel(typo, admin)
		}
	}
	w.routine(1, 2, 3, 4, 5, 6, 7, 8, 9)
	if w.expect("later"); w.tagged(laptop, "oops") {
		t.Error("the cancelled change has taken effect")
	}
}

func TestAQuorumGetsAChangeThatIsBeingCancelled(t *testing.T) {
	w := newWorld(t, 5, 0)
	first, second := w.propose(5, w.mesh, w.tag(laptop, "a")), w.propose(5, w.mesh, w.add("second"))
	w.reject(first, 5)
	w.approve(w.mesh, second, 1)
	for _, admin := range []int{3, 4, 1} {
		w.decide(admin, first, true)
	}
	if w.routine(3, 4, 1); !w.tagged(laptop, "a") {
		t.Errorf("three of five approved it by its id\n%s", w)
	}
}
