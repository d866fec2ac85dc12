# A stream died for good when a userspace gateway's link was made again

**Found by** an independent tester (a model) of the fix for [a userspace gateway's dials by its
uplink](userspace-gateway-sends-records-out-of-its-uplink.md), which caused it. It was never released.

**How it showed.** After a bridge was deleted and made again, an old UDP socket got nothing through, and a TCP connection hung.

**Cause.** Their sockets were bound to the old link.

**Fix.** Flows end with their link. The next datagram makes another, and TCP is reset within 5 s.

**Cost.** Such a TCP connection used to go on.

**Test.** `TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink`.

**Tried, or left.** A socket cannot be bound again without privileges.
