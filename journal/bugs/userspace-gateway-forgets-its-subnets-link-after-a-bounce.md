# A userspace gateway forgot its subnet's link after a bounce

**Found by** an independent tester (a model) of the fix for [its other VLANs](userspace-gateway-still-sends-other-vlans-out-of-its-uplink.md), which
missed it.

**How it showed.** The port went down and up, which dropped its route, and a stranger upstream got the connection.

**Cause.** The link's own narrower network counted as the subnet renumbered.

**Fix.** The wider part is remembered.

**Cost.** None.

**Test.** `TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink`.
