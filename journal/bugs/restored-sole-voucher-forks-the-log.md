# A restored sole voucher forked the log

**Found by** an independent tester (a model) of storage.

**How it showed.** A backup held a proposal that was later withdrawn. After the restore one admin approved it, and the voucher sealed it where it had once sealed a removal.

**Cause.** The wait after a restore held back only grants. Sealing needed as many witnesses as there were other vouchers, which was none.

**Fix.** Seals and grants wait for the same proof: see [an unproven voucher](../unproven-disks.md).

**What went wrong on the way.** The first of those tests used to wait for the very seal that forks the log.

**Cost.** A restored sole voucher accepts nothing until a quorum signs at it.

**Test.** `TestVotesFromBeforeARestoreDoNotWakeASoleVoucher` and `TestAQuorumDoesNotEndorseALogThatMayLackASealedEntry` in `internal/core/replica`.
