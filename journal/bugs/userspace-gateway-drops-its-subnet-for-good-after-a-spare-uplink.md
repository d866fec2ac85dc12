# A userspace gateway dropped its subnet for good after a spare uplink

**Found by** an independent tester (a model) of the fix for [a userspace gateway's dials by its
uplink](userspace-gateway-sends-records-out-of-its-uplink.md), which caused it. It was never released.

**How it showed.** The default route left the subnet's link for 7 s, and the subnet was refused from then on.

**Cause.** A route counted only while its link was not the uplink.

**Fix.** The route itself is asked for, whatever else its link carries.

**Cost.** None.

**Test.** `TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink`.
