# A reader waits after 30 s of loss

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A userspace daemon was killed and started again. Its peer lost one connection's segments for 35 s, and the reader went on waiting while new connections worked.

**Cause.** The reset is sent seven times in 30 s, and never again.

**Fix.** None was tried: it was found too late to test one.

**Test.** `e2e/known/reader-waits-after-30-s-of-loss.sh`, expected to fail.
