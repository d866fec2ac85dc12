package sim

import (
	"slices"
	"testing"
)

// This passes while the bug shows. In each run, an admin's tool refuses the vote that the advice asks of any admin.
func TestKnownIssueAdviceIgnoresAVoteAtARemovedDevice(t *testing.T) {
	stalls := func(seed uint64) bool {
		failure := runIn(0, seed).Failure
		return failure != nil && failure.Promise == Lands
	}
	if !slices.ContainsFunc([]uint64{4508234211, 4508307722}, stalls) {
		t.Error("the bug is gone, or these seeds have other histories now")
	}
}

// This passes while the bugs show. The journal on the order of saved changes has each history.
func TestKnownIssueSomeStormsBreakAPromise(t *testing.T) {
	for seed, promise := range map[uint64]Promise{8245254: InOrder, 1008217004: InOrder, 8239167: Recovers, 8259208: Recovers, 4508256461: Lands, 4508313017: Lands} {
		if failure := runIn(0, seed).Failure; failure == nil || failure.Promise != promise {
			t.Errorf("seed %d no longer breaks %s: the bug is gone, or the seed has another history now", seed, promise)
		}
	}
}
