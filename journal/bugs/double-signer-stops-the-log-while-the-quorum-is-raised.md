# A double-signer stopped the log while the quorum was raised

- **Found by** the project's own notes, and shown on the real programs by an independent tester (a model).
- **How it showed.** Growth had raised the quorum to 9 of 9, and the entry that lowers it was saved. One admin signed twice and went away, so no thaw could get its votes.
- **Cause.** A freeze kept the vouchers from sealing that entry too.
- **Fix.** They seal it, if a thaw would otherwise need a convict's vote. The log stays frozen, and the lower quorum thaws it. No rule on votes or entries changes.
- **Cost.** It takes a quorum of upgraded vouchers. An admin who never signs the lowering still stops the log, as any absent admin does while the quorum is all of them.
- **Test.** `TestAThawNeedsNoConvictOnceTheLowerQuorumIsSaved` in `internal/core/signer`.
- **Also tried.** A smaller quorum for a thaw would change what stored logs mean. A reseat works only if nobody has signed the thaw first.
