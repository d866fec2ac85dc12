# A userspace gateway lost a host that has its own route

**Found by** an independent tester (a model) of the fix for [its dials by the uplink](userspace-gateway-sends-records-out-of-its-uplink.md), which
caused it. It was never released.

**How it showed.** A guest of the gateway's, at an address of the LAN, could not be reached.

**Cause.** Every dial was held to the LAN's link.

**Fix.** On Linux a route that is narrower than the subnet's network is followed.

**Cost.** One more question to the kernel for each dial.

**Test.** `TestAUserspaceGatewayReachesAHostByItsOwnRoute`.
