# A restored voucher with a resumed clock forked the log

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A sole voucher's clock resumed from its backup. An admin sent an old vote for a lost removal again, and withdrew it. The voucher sealed another entry in the removal's place.

**Cause.** Only votes that were dated before the start made an entry a rival, and this one looked newer.

**Fix.** Every vote counts towards a rival, whatever its date.

**Cost.** A new proposal that is left undecided holds the voucher back too, until it is approved or one more admin signs.

**Test.** `TestAQuorumDoesNotEndorseALogThatMayLackASealedEntry` in `internal/core/replica`.
