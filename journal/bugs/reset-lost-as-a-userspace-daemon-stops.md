# A reset that was lost as a userspace daemon stopped was never sent again

**Found by** a run of a tester's script, in which 1 connection of 500 through a stopping gateway got no reset.

**How it showed.** With a slow disk, and the daemon's last packets dropped, a reader went on waiting after it was back. That the one in 500 had this cause is inferred. With a quick disk, 24 runs of 500 connections never showed it.

**Cause.** The last notes race with the resets. If those pass the gate first, their connections are saved as finished. So the next daemon owed them nothing, although it would have after a kill.

**Fix.** Once the daemon is stopping, a reset leaves its connection's note as it is.

**Cost.** After a restart each such connection is prompted once, and its end's answer stops the repeats.

**Test.** `TestAResetThatIsLostAsAUserspaceDaemonStopsIsSentWhenItIsBack`.
