# One host route on a gateway ended every proof of its LAN

**Found by** an independent tester (a model) of the fix for [a served subnet's own link](gateway-passes-mesh-traffic-to-a-wider-uplink.md), which
caused it. It was never released.

**How it showed.** With a guest at one of the LAN's addresses, no member could prove the LAN.

**Cause.** Any part of the hosts on another link counted against it.

**Fix.** Single hosts do not.

**Cost.** None.

**Test.** `TestAServedSubnetsPartsAreJudgedEachByItself`.
