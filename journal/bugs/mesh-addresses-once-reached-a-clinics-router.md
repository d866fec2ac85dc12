# Eleven packets for mesh addresses once reached a clinic's router

**Found by** `TestOneCodeWorksOnTheWiFiAndOnMobileData`, with 14 tests on four cores. The router counted them while a phone returned to a clinic with no uplink. About 20 s earlier, the starved gateway had lost the shared address to its standby for a second.

**Cause.** Unknown. The counter keeps no sender, so they may have been cleartext, or a daemon's encrypted packets to a wrong address.

**Tried.** 115 more runs passed. In 24 of them eight copies shared two cores, and in 9 or more the daemons and the phone's app were paused at random.

**Still open.** Two ways for such packets have since been closed: [a daemon's answers to a phone](gateway-answers-a-phones-mesh-address-by-the-router.md), and [answers from a LAN address](answers-from-a-lan-address-leave-by-the-router.md). Nothing shows that it was either. Nor was it [the answers to strangers](strangers-were-answered-from-a-mesh-address.md): those came from a mesh address, and the router counted packets that went to one.

**The missing rule.** The guards let the daemon's own socket past them, and the daemon answered any source, a member's mesh address too. That socket now sends nothing to a member's address, unless a neighbour on a link has it, or a datagram has just come from it outside the tunnel. The first version had no such exception, and covered removed members too. A tester (a model) showed that a hub then never answered a site whose provider had given it such an address, so that no removal reached it. So a call that a gateway has passed to its LAN from a mesh address is still answered, since it looks the same. Its TCP dials obey the same rule. A hub that the admins have listed at such an address is spared, since no removal would reach its callers otherwise. The guards do not repeat the check: their rules would be rewritten at every enrolment, and they cannot tell those exceptions. `TestNoDatagramLeavesForAMembersMeshAddress` in `network/transport` shows it. That these 11 packets went that way is still unproved.

The tests of pairs now count both directions, and log each such packet's MAC, addresses and ports. So the next failure will name its sender.

In 16 later runs, eight at a time on two busy cores, 15 passed. The other ended early for another reason: after the phone had returned, its transfer stood still for the 30 s that the test allows. That is not traced. TCP's own backing off may explain it.
