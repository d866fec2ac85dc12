# A decided change of unknown fate stopped the log

- **Found by** simulator seed 90008201, on `recovers`.
- **How it showed.** After a reseat, every command said that a change "may be in the log already", and signed nothing.
- **Cause.** A losing entry still held the change, with a quorum's approvals. The entry in which the change had landed was destroyed with the voucher.
  The planner put every decided change into its opener, and the rules refuse one whose fate is unknown.
- **Fix.** The planner leaves such a change out, as it did with its owner's own approvals.
- **Cost.** None.
- **Test.** `TestSeedsThatOnceStalled` in `internal/proof/sim`.
