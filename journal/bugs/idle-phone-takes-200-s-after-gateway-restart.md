# An idle phone took 200 s after its gateway's restart

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** If the gateway had made the last handshake, an idle phone was back only after 200 s.

**Cause.** The app renews a session that it did not ask for only at its first keepalive past 180 s, and the gateway had forgotten where the phone was.

**Fix.** The gateway saves where a phone answered it, and which key the phone knows, and asks there as soon as it has a packet.

**Cost.** A write of the `fence` file when that changes.

**Test.** `TestARestartedGatewayFindsAnIdlePhoneThatItHadCalled`.

**Tried, or left.** A replacement has no such file, so 205 s remain there. Calling whatever address sends an unreadable keepalive would cover that,
but lets anyone aim the gateway's packets.
