# An idle phone took 200 s after its gateway's restart

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** If the gateway had made the last handshake, an idle phone was back only after 200 s.

**Cause.** The app renews a session that it did not ask for only at its first keepalive past 180 s, and the gateway had forgotten where the phone was.

**Fix.** The gateway saves where a phone answered it, and which key the phone knows, and asks there as soon as it has a packet.

**Cost.** A write of the `fence` file when that changes.

**Test.** `TestARestartedGatewayFindsAnIdlePhoneThatItHadCalled`.

**Tried, or left.** A replacement has no such file, so 205 s remain there. Calling whatever address sends an unreadable keepalive would cover that,
but lets anyone aim the gateway's packets.

**Second fix.** A phone that had roamed since that handshake was asked at its old address, as an independent tester (a model) of phones found. Roaming on a session that the gateway asked for is now saved too.
`TestARestartedGatewayFindsAnIdlePhoneThatHasRoamedSince` shows it.

**Why a replacement cannot do better.** The stock app begins a handshake in three cases: a session that it asked for is 120 s old, its data goes unanswered, or it has no session. An idle phone on the old gateway's session meets only the last, at
180 s and its next keepalive. No packet without that session's keys changes this, except an initiation. That needs the phone's address, and a keepalive does not say whose it is. So the replacement would send one for each of its phones and each
former key to any address that a forged packet names.
