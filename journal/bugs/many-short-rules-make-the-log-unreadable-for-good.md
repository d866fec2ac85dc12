# Many short rules made the log unreadable for good

**Found by** an independent tester (a model) of size and load.

**How it showed.** 116 networks got 1,000 short rules each. The last change was accepted, and then no command could load the log and no daemon could start.

**Cause.** The decoder refuses input that takes far more memory than its length. Nothing checked that the result of a change passed that test.

**Fix.** A part whose hash matches the sealed entry is decoded whatever it takes, and so is the admin's own vote record. A log that was stuck therefore opens. The tools refuse a change that adds rules past what an earlier release can read. Taking rules away is always allowed.

**Cost.** All networks together hold about 100,000 short rules, and not 1,000 each.

**Test.** `TestARosterPastItsLimitsIsReadBackAndServed`.
