# The proof of a part of a LAN never ended

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A gateway routed 192.168.1.48/28. After a move that kept the carrier, a stranger answered for the archive.

**Cause.** The survey listed only routers inside the fence, so the proof had none to watch.

**Fix.** It also lists each uplink's router.

**Cost.** None.

**Test.** `TestAProofWatchesARouterOutsideTheSubnet`.
