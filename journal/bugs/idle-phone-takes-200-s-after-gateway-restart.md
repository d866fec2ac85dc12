# An idle phone took 200 s after its gateway's restart

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** If the gateway had made the last handshake, an idle phone was back only after 200 s.

**Cause.** The app renews a session that it did not ask for only at its first keepalive past 180 s, and the gateway had forgotten where the phone was.

**Fix.** The gateway saves where a phone answered it, and which key the phone knows, and asks there as soon as it has a packet.

**Cost.** A write of the `fence` file when that changes.

**Test.** `TestARestartedGatewayFindsAnIdlePhoneThatItHadCalled`.

**Tried, or left.** A replacement has no such file, so 205 s remained there. Calling whatever address sends an unreadable keepalive would cover that,
but lets anyone aim the gateway's packets.

**Second fix.** A phone that had roamed since that handshake was asked at its old address, as an independent tester (a model) of phones found. Roaming on a session that the gateway asked for is now saved too.
`TestARestartedGatewayFindsAnIdlePhoneThatHasRoamedSince` shows it.

**Third fix.** We had argued that a replacement cannot do better, since a keepalive does not say whose it is. That was wrong: it bears an index that the gateway chose.
A phone's index is now one random byte and three bytes of a hash of that byte, the phone's key and the gateway's private key, which the replacement has too. The replacement calls the phone at its next keepalive, within 25 s.
`TestAReplacementFindsAnIdlePhoneAtItsNextKeepalive` and `TestOnlyALostPhonesOwnIndexDrawsAnInitiation` show it.

**Its cost.** A phone has only 256 indices, so an observer of many sessions can tell that two are one phone's. Whoever replays an index before the phone has been heard draws an initiation every 5 s,
and can hold the phone to its own 205 s. A gateway compares at most 100 indices a second.
