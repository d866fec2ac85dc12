# A voter helped to pass a saved change that it still backed

- **Found by** the simulator, and on daemons by an independent tester (a model) of the whole mesh.
- **How it showed.** Five admins saved a change at a dark clinic. A quorum elsewhere rejected it, and a later change was logged first.
- **Cause.** Every tool left out a change that a quorum had rejected, even if its owner still backed it and a rejecter's vote might have saved it.
- **Fix.** Such a tool now casts no vote, and names the admins whose word is missing. **This narrows the fault and does not end it:** the change is still passed if each of its voters who goes ahead has rejected it. See [the attempts](../order-of-saved-changes.md#a-second-attempt).
- **Cost.** Where the quorum needs that admin, it takes one more command, or a wait. That was so in about one landing run in twenty.
- **Test.** `TestAnOutvotedBackerKeepsASavedChangeInItsPlace`. What is left is `TestKnownIssueASavedChangeIsPassedOnceAllItsVotersPresentRejectIt`.
