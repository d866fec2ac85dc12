# A voter helped to pass a saved change that it still backed

- **Found by** the simulator, and on daemons by an independent tester (a model) of the whole mesh.
- **How it showed.** Five admins saved a change at a dark clinic. A quorum elsewhere rejected it, and a later change was logged first.
- **Cause.** Every tool left out a change that a quorum had rejected, even if its owner still backed it and a rejecter's vote might have saved it.
- **First fix.** A tool whose owner still backed the change cast no vote. The change was still passed once each of its voters who went ahead had rejected it, or if a rejecter relented at the dark site. See [the attempts](../order-of-saved-changes.md#a-second-attempt).
- **Fix.** [No rejection frees a voter.](../passing-a-rejected-change.md) It takes denials, a whole roll call or the owner's word.
- **Test.** `TestNoVoterPassesASavedChangeOnARejectionAlone`, and `TestAVoterPassesARejectedChangeOnlyWithARollCallOrItsWord` on daemons.
