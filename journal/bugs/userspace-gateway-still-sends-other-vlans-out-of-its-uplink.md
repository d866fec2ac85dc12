# A userspace gateway still sent other VLANs out of its uplink

**Found by** an independent tester (a model) of the fix for [a userspace gateway's dials by its
uplink](userspace-gateway-sends-records-out-of-its-uplink.md), which missed it.

**How it showed.** With the port down, a stranger took a connection for a VLAN behind the clinic's router.

**Cause.** A route counted only if its link's own network lay outside the subnet.

**Fix.** On Linux the kernel is asked for the route, and any but a default one counts.

**Cost.** Other systems remember only attached networks.

**Test.** `TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink`.
