# A spare port cannot reach an endpoint inside a routed subnet (open)

**Found by** a model. A laptop's NAT entry goes stale, and the gateway's endpoint lies inside a subnet that the mesh routes. UDP stays dead, and the laptop needs TCP or a relay.

**Cause.** The copy leaves, and the guard drops its answer: from a fenced address it lets UDP in only to the daemon's main port. With all such UDP let in, the test's laptop got through. Turning `rp_filter` off changed nothing.

**Not fixed.** To let all of it in would let a LAN pose as the clinic's machines. A fixed range of spare ports would take those numbers from every other program.
The sound way is an opening for each spare port, in the filter and the routing rules, that is gone before the port closes. That was not built.

**Test.** `TestKnownASparePortCannotReachAnEndpointInsideARoutedSubnet`.
