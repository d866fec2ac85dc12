# `access --at` omitted a laptop at a voucher whose last entry before a gap had a late quorum

- **Found by** an independent tester (a model).
- **How it showed.** A dark voucher completed a change that was in force already, and then caught up by file. It dated the entry by its own quorum, and left out a laptop that had had access.
- **Cause.** The last entry of a history counted as accepted by itself, even before a gap.
- **Fix.** That entry is dated from its proposal, so later times are refused as being in the gap.
- **Test.** `TestALateQuorumJustBeforeAGapHidesNobody` in `internal/core/access`.
