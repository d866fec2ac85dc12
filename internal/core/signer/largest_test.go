package signer_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

func TestARemovalThatNoEntryCanHoldIsLoggedInParts(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	t.Parallel()
	w := newWorld(t, 1, 0)
	var c roster.Change
	for i := range chain.MaxOrderList {
		c.Remove = append(c.Remove, wire.Key(wire.Digest("stranger", i)))
	}
	w.propose(1, w.mesh, c)
	if left := len(w.mesh.Unlogged()); left > 0 || w.mesh.Roster().Removals().Count != chain.MaxOrderList {
		t.Errorf("%d keys are barred and not logged", left)
	}
}
