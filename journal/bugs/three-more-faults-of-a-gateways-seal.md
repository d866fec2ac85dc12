# Three more faults of a gateway's seal

- **Found by** a tester (a model) of phones and gateways, in [the second seal](six-ways-past-a-gateways-seal.md).

| how it showed | cause | fix |
|---|---|---|
| A machine with no key, on a bridge of veths, opened every port in another gateway's subnet | Such a packet may pass only under the gateway's own address, which NAT decides later. A mark on the packet carried that doubt, and the chain that lets a packet out to a proved LAN overwrote it | The doubt is on the flow, from its first packet until that has passed NAT. Later packets are judged at once, by what NAT decided |
| A rule between two gateways' subnets stopped with the daemon, although the watch ran | Those rules were worked out with the timed ones, which are never saved | The untimed ones are saved with the proofs. Any process that keeps the proof applies them |
| Two members on port 41900 could not reach each other across the gateway, and lost their tunnel with the uplink | Only port 41820 and the hubs' ports were open | UDP is open to the address and port at which a member has answered the gateway, for as long as the gateway hears its beacons from there |

- **What a second tester (a model) broke.** The first version kept that port open while the member was heard anywhere, even on a LAN that is not routed. Another machine could then take its old address.
- **Not chosen.** Setting the packet's mark in the last chain would have meant judging each packet twice. A member's own record of its addresses would have let it open a port of any machine there.
- **Cost.** Two filter rules for each member on another port, up to 1,000 members, and one call to each that is newly heard. With neither the daemon nor the watch, no proof is kept, so rules with another gateway's subnet still stop.
- **What is left.** The gateway hears no beacon from behind an inner router, so a member on another port there goes by a hub.
- **Tests.** `TestAGatewayCarriesOnlyWhatARuleAllowsBetweenItsLANsAndAnotherGateways` and `TestAGatewayCarriesUDPToTheVeryPortOnWhichAMemberHasAnswered` in `e2e/guards`, `TestAMemberOnAnotherPortHasAHatchOnlyWhereItHasAnswered` in `host/guard`, and `TestARuleWithAnotherGatewaysSubnetNeedsItsProof` in `host/netplan`.
