# After a restart, port numbers decided who had opened a connection

**Found by** independent testers (models) of the fix for [a forbidden connection that ran on](forbidden-connection-runs-on-after-a-gateway-restart.md), which caused it. It was never released.

**How it showed.** A connection from port 9000 to 40000 went on after a rule forbade it, or was reset though allowed.

**Cause.** Only a SYN says who calls. A gate that had restarted guessed from the ports, and three mends each moved the mistake to other ports.

**Fix.** The guess is gone, with the one for a routed machine's address. The gate notes each SYN, the notes are appended to the file `connections` in the background, and
the next gate starts from them. A connection with no note needs the rules to allow both directions, or is reset. A full table now displaces open connections last.
An end that has been silent since the restart is sent an empty acknowledgement when a rule forbids its connection, and its answer draws the reset.

**Cost.** A write for each batch of connections that open or close, never synced. Connections that only one end may open, those to routed machines among them, are reset once at the upgrade,
when their gateway is replaced, and after 24 hours of silence.

**Test.** `TestAConnectionFromBeforeARestartIsJudgedAsItBegan`, `TestAMembersShortConnectionsDoNotDisplaceItsLongOnes`, `TestAfterRestartsAConnectionIsJudgedByWhoOpenedIt`.

**Rejected.** A mapped file, which would make packets wait for a hung disk. Taking up a connection with no note while the rules stay as they were at the start, since they may have changed while no gate ran.
