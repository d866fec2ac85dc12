# A service's reset was passed on as a clean end

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A service aborted while its client was sending, and 0.5 to 2% of clients read a clean end.

**Cause.** The kernel reports a reset once. If the write took it, the read found an end of stream, which was passed on before the failure.

**Fix.** An end counts as clean only if the socket still has its peer, or this side has shut it too.

**Cost.** One system call for each end.

**Test.** `TestAResetThatAWriteHasTakenIsNoCleanEnd`.

**Tried, or left.** A write of no bytes would tell too, but waits behind a write that is blocked.
