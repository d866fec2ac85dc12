package sim

import "testing"

// This passes while the bug shows.
func TestKnownIssueANewcomerHoldsOtherVotesOnAnEntryThatLost(t *testing.T) {
	if failure := Run(4571032247, nil).Failure; failure == nil || failure.Promise != Recovers {
		t.Error("the bug is gone, or the seed has another history now")
	}
}
