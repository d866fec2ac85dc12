package signer_test

import (
	"testing"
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
