package signer_test

import (
	"fmt"
	"testing"
)

// This is expected to fail: it passes while the bug shows.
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
