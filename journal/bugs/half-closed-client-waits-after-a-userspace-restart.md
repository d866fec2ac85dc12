# A client that had half-closed waited after a userspace daemon's restart

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** The end of an answer left the daemon during an outage, and the daemon restarted. The client kept half of the answer, and got no reset.

**Cause.** The gate noted a connection as finished once both FINs had passed it, though a stack that dies cannot send its last segments again.

**Fix.** The FIN of the daemon's own stack counts only once it is acknowledged. Noting nothing as finished would have every restart prompt thousands of past connections.

**Cost.** None.

**Test.** `TestAStackThatDiesWithItsFINUnacknowledgedOwesAReset`.
