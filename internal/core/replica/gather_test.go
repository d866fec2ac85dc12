package replica

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A receiver refuses all of an entry's votes if one admin's is among them twice.
func TestABatchHoldsAVoteOnce(t *testing.T) {
	first := chain.Vote{Admin: wire.Key{1}, Entry: wire.Hash{1}}
	others := []chain.Vote{{Admin: wire.Key{2}, Entry: wire.Hash{1}}, {Admin: wire.Key{1}, Entry: wire.Hash{2}}}
	var batch chain.Bundle
	for _, votes := range [][]chain.Vote{{first}, others, {first}} {
		gather(&batch, &chain.Bundle{Votes: votes})
	}
	if len(batch.Votes) != 3 {
		t.Fatalf("the batch holds %d votes, want 3", len(batch.Votes))
	}
}
