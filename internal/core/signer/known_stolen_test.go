package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A request that is saved stays ahead of a later revocation. An order is ahead of both.
func TestARevocationNamesAQueuedRequestAndARemovalKeepsItsDeviceOut(t *testing.T) {
	h, delegate := newHelpdesk(t, 10), []wire.Key{chaintest.Helpdesk.Public()}
	h.stalled = true
	h.ask(h.hire("intruder"))
	h.ask(h.hire("nurse"))
	h.serve(everyAgent...)
	ahead := h.begin(1, h.mesh).AheadOfRevoking(delegate)
	if len(ahead) != 2 || len(h.begin(1, h.mesh).AheadOfRevoking([]wire.Key{{1}})) != 0 {
		t.Fatalf("%d requests are named\n%s", len(ahead), h)
	}
	intruder := h.hire("intruder").Add[0].Key
	h.enact(roster.Change{Revoke: delegate})
	h.enact(roster.Change{Remove: []wire.Key{intruder}})
	if h.has("intruder") || !h.mesh.Barred(intruder) {
		t.Fatalf("the request did not wait, or its device is not barred ahead of it\n%s", h)
	}
	h.stalled = false
	h.serve(everyAgent...)
	if _, stands := h.mesh.Roster().Delegation(delegate[0]); stands || h.has("intruder") || !h.has("nurse") {
		t.Errorf("the delegation stands, or the wrong devices are in\n%s", h)
	}
}

// This is expected to fail: it passes while its bug shows.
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
