# Old votes woke restored vouchers with resumed clocks

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** Two vouchers of three were restored, and their clocks resumed from the backup. A desk came online with an old quorum's votes. They woke with no admin present, and served a thief.

**Cause.** The third voucher was meant to guard against such a clock, and its own was never read.

**Fix.** Votes from elsewhere must be dated since the start by the clocks of the vouchers that answer.

**Cost.** If none of those vouches for its clock, the admins must sign at a restored voucher.

**Test.** `TestVotesFromElsewhereAreDatedByTheWitnessesClock` in `internal/core/replica`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
