# A thaw needed the double-signer's own vote

**Found by** the simulator, at seed 4249.

**How it showed.** Two of five admins were replaced, which left three and a quorum of three until the seating. That was saved, and one of the three signed twice and went away. No thaw could get its votes.

**Cause.** In a freeze the vouchers sealed a saved entry only if it [lowered the quorum](double-signer-stops-the-log-while-the-quorum-is-raised.md), and not if it seated the admins whose votes would do.

**Fix.** They seal any saved entry after which a thaw needs fewer convicts' votes. Only what vouchers echo changes: devices of every release accept a seal, so the mesh stays whole.

**Cost.** It takes a quorum of upgraded vouchers. If the entry retires the convict, the freeze ends with no thaw. A double-signer who never signed the seating still stops the log, as any absent admin does while the quorum is all of them.

**Tests.** `TestAThawNeedsNoConvictOnceASeatingIsSaved` in `internal/core/signer`, and that seed in `TestSeedsThatOnceFailed`.
