# A userspace gateway sent records out of its uplink

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** With its LAN's port down, a userspace gateway dialled the archive's address by its default route, and a stranger got the record.

**Cause.** It has no guards, and dialled wherever the system's routes led.

**Fix.** It remembers and saves which link has had each subnet, as a gateway on TUN does, and dials by no other. On Linux each socket is bound to that
link, so an open connection cannot follow the default route either.

**Cost.** A gateway lists its links every 5 s, and asks for a route at each dial. A subnet that has really moved behind the default route must be
routed afresh.

**Test.** `TestAUserspaceGatewayKeepsItsSubnetOnItsOwnLink`.

**Tried, or left.** A subnet that has never had a link of its own is still dialled by the default route, since a gateway in a container has no other.
Before Linux 5.7, and on other systems, only new connections are checked.
