# A scan's notes displaced open connections at a restart

**Found by** an independent tester (a model) of the fix for [who opened a connection](ports-decide-who-opened-a-connection.md), which caused it.

**How it showed.** After a member had sent 34,000 SYNs to a machine that was off, a gateway's restart reset 9 to 18 of its 20 open connections.

**Cause.** A note was made at the SYN, and each was taken up as an open connection with a day to live.

**Fix.** A note says how far its connection has got, and another follows the answer. One that was never answered lasts 3 minutes, as it does with no restart.

**Cost.** A third note of 29 bytes for each connection.

**Test.** `TestAScansNotesDisplaceNoConnectionAtARestart`.
