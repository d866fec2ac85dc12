# A restored voucher never woke after a queued change

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A quorum had signed a removal behind a typo, which was withdrawn after the restore. All the admins then signed, and no tunnel opened.

**Cause.** The dead entry had a quorum's votes, so it stayed a rival, though its parent could never have been saved.

**Fix.** An entry may have been sealed only if all its ancestors may have been.

**Cost.** None.

**Test.** `TestAnEntryBehindOneThatWasNeverSavedIsNoRival` in `internal/core/replica`.
