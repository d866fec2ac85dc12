# A phone with no session was never reset

**Found by** an independent tester (a model) of phones, rules and the proxy.

**How it showed.** A rule was withdrawn while a phone's gateway was down. The phone's end of the connection stayed open for good.

**Cause.** The gate counted the phone as told, and the tunnel dropped the reset for want of a session.

**Fix.** The reset waits for the phone's next session, which the gateway asks for.

**Cost.** Up to two small packets in memory for each such connection, until the phone returns or is removed.

**Test.** `TestAPhonesResetWaitsForItsNextSession`.
