# The audit dated a change before it took effect

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** With the seal held up for 20 s, `effective` was 21 s before the device last showed the old tag.

**Cause.** The column gave the time of the deciding vote.

**Fix.** Each device notes when it accepts each entry, and the column gives that, or nothing.

**Cost.** One small record for each entry. Entries from before the upgrade have an empty `effective`, and devices give different times.

**Test.** `TestAnEntryTakesEffectWhenItIsAccepted` in `internal/core/account`.
