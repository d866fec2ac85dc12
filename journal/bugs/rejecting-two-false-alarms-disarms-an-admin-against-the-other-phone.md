# Rejecting two false alarms released each phone from both signers

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** After a quorum's `reject ID1 ID2`, the first alarm's signer could not suspend the second phone.
- **Cause.** One withdrawal held both keys, and whom it opposes holds for all its keys.
- **Fix.** Keys with different accusers get a withdrawal each.
- **Cost.** One more signature for each set of accusers.
- **Test.** `TestRejectingTwoRemovalsReleasesEachFromItsOwnSigner` in `internal/core/signer`.
