package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAKeyThatIsBeingRetiredBlocksNoRemovalOfAVoucher(t *testing.T) {
	w := newWorld(t, 9, 0)
	remove := func() error {
		_, err := w.begin(2, w.mesh).Prepare(signer.Proposal{Change: w.remove("clinic-1-gateway")})
		return err
	}
	w.propose(1, w.mesh, w.remove("clinic-2-gateway"))
	retirement := w.propose(3, w.mesh, w.retiring(1))
	if err := remove(); !errors.Is(err, roster.ErrLockout) {
		t.Errorf("one admin's word has set another's removal aside: %v", err)
	}
	w.approve(w.mesh, retirement, 4)
	w.must(remove())
}
