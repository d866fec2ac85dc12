# A moved gateway refused its old VLAN for good

**Found by** an independent tester (a model) of the fix for [a served subnet's own link](gateway-passes-mesh-traffic-to-a-wider-uplink.md), which
caused it. It was never released.

**How it showed.** A gateway was moved to another VLAN of its routed /16, and refused the first.

**Cause.** It remembered that network as one whose link was down.

**Fix.** A network is forgotten when its link has another of the same subnet.

**Cost.** None.

**Test.** `TestAGatewayThatMovesWithinItsSubnetForgetsItsOldNetwork`.
