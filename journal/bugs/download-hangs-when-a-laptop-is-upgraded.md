# A download hung when a laptop was upgraded

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** A laptop that only read a download was upgraded from the third release. The server was reset, and the reader waited for good.

**Cause.** The new gate had no note of the connection. It tells a receiver only if a rule lets the sender call it.

**Fix.** On Linux the kernel aborts the one socket with the refused segment's addresses and ports, if there is one. So no packet goes against the rules.
Aborting every socket that has no note was rejected: behind a local redirect a healthy socket has other ports than the gate sees.

**Cost.** While such segments come, the sockets are listed once a second. It needs `CONFIG_INET_DIAG_DESTROY`.

**Test.** `TestAReaderWhoseOwnGateHasNoNoteIsAborted`.
