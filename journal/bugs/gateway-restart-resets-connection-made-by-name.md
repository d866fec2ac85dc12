# A gateway's restart reset a connection that was made by name

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** The routed machine spoke first after the restart. Its segment went under the plain address, and the laptop reset it.

**Cause.** The gateway no longer knew by which address the machine had been called.

**Fix.** It tries one. If that draws a reset, it keeps the reset from the machine and tries the other.

**Cost.** One retransmission.

**Test.** `TestAfterARestartAGatewayFindsTheAddressThatWasCalled`.

**Tried, or left.** Waiting for the caller to speak would have stalled every connection that the machine had opened.
