# A killed daemon made a cut transfer look complete

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** After `kill -9`, programs on `--forward`, `--socks5` and `--expose` read a clean end after 1.1 of 105 MB.

**Cause.** The kernel closes a dead process's sockets with a FIN. A reset was asked for only on a failure that the daemon saw.

**Fix.** Each socket is made with a linger of 0, before it listens or connects. That is cleared only when both directions have ended cleanly.

**Cost.** None.

**Test.** `TestOnlyAFinishedStreamEndsCleanly`.
