package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// These are expected to fail: each passes while its bug shows.

// The log keeps the order of its queue, so a revocation cannot overtake a request that is in it.
func TestKnownIssueAQueuedRequestLandsAheadOfItsRevocation(t *testing.T) {
	h := newHelpdesk(t, 10)
	h.stalled = true
	h.ask(h.hire("intruder"))
	h.serve(everyAgent...)
	h.enact(roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}})
	if h.has("intruder") {
		t.Fatal("the request did not wait")
	}
	h.stalled = false
	h.serve(everyAgent...)
	if _, stands := h.mesh.Roster().Delegation(chaintest.Helpdesk.Public()); stands {
		t.Fatalf("the revocation has not landed\n%s", h)
	}
	if !h.has("intruder") {
		t.Error("the request is void now, so turn this test round and take the issue off the list")
	}
}

func TestKnownIssueOneKeysRemovalOfAVoucherBlocksThatOfAnother(t *testing.T) {
	w := newWorld(t, 9, 0)
	remove := func(stolen bool) error {
		_, err := w.begin(2, w.mesh).Prepare(signer.Proposal{Change: w.remove("clinic-1-gateway"), Stolen: stolen})
		return err
	}
	w.must(remove(false))
	w.propose(1, w.mesh, w.remove("clinic-2-gateway"))
	w.must(remove(true))
	if err := remove(false); !errors.Is(err, roster.ErrLockout) {
		t.Errorf("it is no lockout now (%v), so turn this test round and take the issue off the list", err)
	}
}
