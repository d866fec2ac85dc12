# Stopping a userspace gateway left peers hanging

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** After SIGTERM, 5 to 436 of 500 far ends got no reset.

**Cause.** The reader was stopped before the stack had made its resets.

**Fix.** The stack is destroyed first, its queue takes every reset, and the reader empties it.

**Cost.** None.

**Test.** `TestAStackThatClosesSendsEveryReset`.
