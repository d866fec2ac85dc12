package signer_test

import (
	"fmt"
	"testing"
)

// These are expected to fail: each passes while its bug shows.

func TestKnownIssueAnApprovedChangeWaitsBehindAnUndecidedOne(t *testing.T) {
	w := newWorld(t, 9, 0)
	stray := w.propose(1, w.mesh, w.add("stray"))
	wanted := w.propose(2, w.mesh, w.add("wanted"))
	for range 3 {
		for admin := 1; admin <= 5; admin++ {
			_ = w.tryApprove(admin, w.mesh, wanted)
		}
	}
	if w.expect("-wanted", "-stray"); !w.item(wanted).Settled() {
		t.Fatal("the change is not approved")
	}
	w.approve(w.mesh, stray, 1, 2, 3, 4, 5, 1, 2, 3, 4)
	w.expect("wanted", "stray")
}

func TestKnownIssueOneAdminFillsTheQueueThatEveryCommandReads(t *testing.T) {
	const proposals = 64
	w := newWorld(t, 9, 0)
	for i := range proposals {
		w.propose(1, w.mesh, w.add(fmt.Sprint("noise", i)))
	}
	if n := len(w.begin(2, w.mesh).Survey().Waiting); n < proposals {
		t.Errorf("another admin's tool reads only %d of them", n)
	}
}
