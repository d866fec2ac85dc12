# A laptop that reached one hub never found some servers

**Found by** a stress test, with a laptop that had only TCP 443, or only IPv6.

**Cause.** A lookup left out the holders that did not answer the laptop itself, and those could have the only copies of a record.

**Fix.** Later turns ask those holders too, through a relay, and a holder answers by the way that the question came.

**Test.** `TestALaptopThatReachesOneHubFindsEveryServer`.
