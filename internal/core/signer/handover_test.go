package signer_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAnApprovalIsNotSignedAgainOnceItWouldCompleteARemoval(t *testing.T) {
	w := newWorld(t, 5, 4)
	phone, away := []wire.Key{w.org.Key("clinic-1-device-1")}, w.mesh.Clone()
	id := w.propose(1, away, roster.Change{Quorum: new(3)})
	w.approve(w.mesh, w.propose(2, w.mesh, w.add("d")), 3, 4, 5)
	_, err := w.mesh.Add(chain.Bundle{Orders: []chain.Order{w.org.Order(phone, w.key(3), w.key(4), w.key(5))}})
	w.must(err)
	if held := w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{}); !errors.Is(held, signer.ErrUnforeseen) || len(w.mesh.Nodes()) > 0 {
		t.Fatalf("held back by %v\n%s", held, w)
	}
	w.approve(w.mesh, id, 1, 2, 3, 4)
	if !w.mesh.Barred(phone[0]) {
		t.Error("once shown, the change did not complete the removal")
	}
}
