package signer_test

import (
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

func TestALowerQuorumHoldsWhatWasWithdrawnWhileItWaited(t *testing.T) {
	const phone = "clinic-2-device-1"
	w := newWorld(t, 9, 7)
	lower := w.propose(9, w.mesh, roster.Change{Quorum: new(5)})
	w.approve(w.mesh, lower, 8, 7, 6, 1, 2)
	alarm := w.propose(1, w.mesh, w.remove(phone))
	w.approve(w.mesh, alarm, 2, 3, 4, 5)
	oldFile := chain.Bundle{Orders: w.mesh.Orders()}
	w.reject(alarm, 1, 2, 3, 4, 5)
	for _, admin := range []int{3, 8, 7, 6, 1, 2, 9} {
		_ = w.tryApprove(admin, w.mesh, lower)
	}
	_, _ = w.mesh.Add(oldFile)
	if k := w.mesh.Roster().Authority().K; k != 5 || w.mesh.Barred(w.org.Key(phone)) {
		t.Fatalf("the quorum is %d, and the phone is barred: %v", k, w.mesh.Barred(w.org.Key(phone)))
	}
}
