# An unrelated command completed a removal

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Five of seven signed at a cut-off desk while the quorum fell to five. A signer's later `edit` cut the device off, and no prompt said so.
- **Cause.** Every command signed its owner's open orders again under the newest authority, even a smaller one.
- **Fix.** An order names a smaller quorum only if its owner asks for that removal again, or was shown the effect in approving the fall. The prompt announces any removal that the round will complete.
- **Cost.** Such a removal takes one more command.
- **Test.** `TestASignatureCountsTowardsASmallerQuorumOnlyIfItsOwnerAsks` in `internal/core/signer`.
