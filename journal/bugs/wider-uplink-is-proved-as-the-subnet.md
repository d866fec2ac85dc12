# A wider uplink was proved as the subnet

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A gateway's uplink was a building's 10.0.0.0/16, and it routed 10.0.5.0/24 from another port. A laptop in the building sent the
archive's traffic to another tenant.

**Cause.** The witness asked only that the link's network overlap the hosts.

**Fix.** A served host belongs to the narrowest network that holds it, counting one that a link has had and lost, and not counting a wider route
through a router. The filter, in both tables, and the witness go by that. In userspace mode the witness compares the interfaces' networks, and asks
the system for its route.

**Cost.** A member whose mask is wider than the gateway's, on one wire, reaches the subnet by the tunnel.

**Test.** `TestAServedSubnetIsOnlyOnItsOwnLink`.
