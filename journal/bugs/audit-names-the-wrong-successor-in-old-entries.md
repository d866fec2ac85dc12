# An old seating named a later successor

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** While carol waited to take office, the entry that had seated bob was said to seat her.

**Cause.** The words came from the present roster.

**Fix.** They come from the admins who judged the entry.

**Cost.** None.

**Test.** `TestAnOldSeatingNamesNoLaterSuccessor` in `internal/core/signer`.
