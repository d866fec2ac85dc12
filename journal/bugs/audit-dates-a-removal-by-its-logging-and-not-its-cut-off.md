# The note of a removal was overwritten as it was made

**Found by** an independent tester (a model) of the fixes to the audit.

**How it showed.** Where the deciding signature was made, `effective` was the time of the seal. A clinic that got a file named those who had only logged the removal.

**Cause.** A signature comes with a date, so the key was noted twice in one go, and the second note had no time. The earlier release lost the time too, and fell back on the vote, which hid that.

**Fix.** Each key is noted once.

**Cost.** None.

**Test.** `TestAWordThatComesWithTheOrderKeepsItsTime` in `internal/core/account`.
