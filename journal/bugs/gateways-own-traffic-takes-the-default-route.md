# A gateway's own traffic for its subnet took the default route

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** With the subnet's port down, a program on the gateway sent to the archive by the uplink, and was answered.

**Cause.** Served subnets are not fenced, and only packets from the tunnel were kept to their link.

**Fix.** A served host belongs to the narrowest network that holds it, counting one that a link has had and lost, and not counting a wider route
through a router. The filter, in both tables, and the witness go by that. Every packet for a served host is judged so. Where a subnet has no link, a
flow that such an address began is still answered, so that routing a subnet cannot lock out an admin who comes from it.

**Cost.** The gateway's own programs cannot open connections to a served subnet by a default route.

**Test.** `TestAServedSubnetIsOnlyOnItsOwnLink`.
