package sim

import "testing"

// This is expected to fail: it passes while the bug shows. A saved change of admins waits, so the thaw needs the vote of an absent double-signer.
func TestKnownBugAThawNeedsTheDoubleSignersOwnVote(t *testing.T) {
	if r := Run(4249, nil); r.Failure == nil || r.Failure.Promise != "recovers" {
		t.Errorf("the bug is gone, or this seed no longer draws it: %v", r.Failure)
	}
}
