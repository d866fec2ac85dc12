# A spare port could not reach an endpoint inside a routed subnet

**Found by** a model. A laptop's NAT entry goes stale, and the gateway's endpoint lies inside a subnet that the mesh routes. UDP stays dead, and the laptop needs TCP or a relay.

**Cause.** The copy leaves, and the guard drops its answer: from a fenced address it lets UDP in only to the daemon's main port. With all such UDP let in, the test's laptop got through. Turning `rp_filter` off changed nothing.

**Fix.** The filter notes the address and ports of what the daemon's marked sockets send to a fenced address, and lets the answers in for 5 minutes.

**Tried, or left.** To let all such UDP in would let a LAN pose as the clinic's machines. A mark on the flow would make every member track connections. A strict `rp_filter` still drops the answers unless the uplink has `src_valid_mark`, which qmesh sets only at a clash, since it can upset other programs' marks.

**Test.** `TestASparePortReachesAnEndpointInsideARoutedSubnet`.
