# A gateway took another clinic's unique addresses

**Found by** an independent tester (a model) of names and routed subnets.

**How it showed.** Headquarters withdrew its subnet. A clinic's gateway, which was in both networks, then routed the same numbers. The old names and unique addresses led to the clinic's machine, which took a record.

**Cause.** The log gives a route the first alias that any of its gateway's networks has, and makes a new one only if none has.

**Fix.** The tools refuse a change that newly gives a gateway the alias of a network that is not its home, and warn an approver of one. They say how to get an alias of its own: add the route first, and join afterwards. A replacement keeps what its predecessor had.

A tester of that fix found two faults in it. It refused the manual's way to reassign a removed gateway's subnet to a spare in two networks, which is allowed again until the subnet is released.
And it missed a move, after which a gateway's second network is its home: the network that is joined now counts.
It then found a move in two steps, and that any network of a removed gateway lifted the refusal. A gateway that only leaves its home is now judged by that home, and a vacancy stands only for the alias that it had.
A second tester found that the refusal then advised the very step that it refused. It now names the change that passes.

**Cost.** A gateway that is meant to take over another network's subnet must have that network as its home.

**In the log.** A join and a route that are proposed at once still pass the tools. From format 4 the log gives such a route an alias of its gateway's home, or with no room for one drops the route: `TestInFormat4NoGatewayTakesAnotherClinicsUniqueAddresses`.
Refusing the edit in the log lost, because leaving a network can also shift an alias, and a revocation must always land. Format 3 applies such a change as before, since a new rule would give released logs other addresses.

**Test.** `TestNoRouteIsProposedThatTakesAnotherClinicsUniqueAddresses`, `TestAMoveDoesNotGiveAGatewayItsSecondNetworksUniqueAddresses`, `TestAGatewayThatLeavesItsHomeTakesNoOtherNetworksUniqueAddresses`, `TestARemovedGatewayLeavesOnlyTheUniqueAddressesThatItHad`, `TestASpareInTwoNetworksTakesOverARemovedGatewaysSubnetUntilItIsReleased`.
