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
