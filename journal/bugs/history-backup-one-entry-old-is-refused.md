# A backup of the history that was one entry old was refused

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A sole voucher lost its database, and synced the newest entry from a laptop. Its backup held all the others, and `import` took none.

**Cause.** A file's newest entry is its checkpoint's head, which was refused as older. The old entries then left a gap of one.

**Fix.** A checkpoint's head is taken as an old entry if it is the parent of the oldest that is held.

**Cost.** None.

**Test.** `TestAHistoryThatEndsJustBelowWhatIsHeldIsTaken` in `internal/core/chain`.
