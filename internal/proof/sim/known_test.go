package sim

import "testing"

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueAToolCountsASignatureThatItsOwnerHasWithdrawn(t *testing.T) {
	if r := runIn(3, 81030981); r.Failure == nil || r.Failure.Promise != StillMeant {
		t.Errorf("the seed gives %v: if the bug is gone, take it out of the known issues", r.Failure)
	}
}
