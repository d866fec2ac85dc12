# Six ways past a gateway's seal, and four things that it broke

- **Found by** a tester (a model) of clients and connectors, in [the first seal](gateway-carries-anyone-into-its-subnet.md).

| how it showed | cause | fix |
|---|---|---|
| An open session outlived its rule, if another rule led the opposite way, or its LAN was not routed | Any TCP segment but the first could count as an answer | Only in a connection whose start the kernel did not see |
| A second gateway on the first's LAN carried anyone into that, and dropped what a rule allowed out of it | The seal knew only the gateway's own subnets | It covers each subnet that is proved on a gateway's link, with the rules between the two |
| A hub's port stayed open at its former address | A hub that was not found kept its ports | It loses them once its record names other addresses |
| A far hub with the same numbers opened a port of another machine | Its own record was believed | It must have answered at that address |
| A hub of another network behind an inner router lost its callers | It had to answer on the gateway's own LAN | Any answer with no relay counts, and the gateway asks for one |
| A reboot with no uplink reset a timed rule's connection | No rule is in force with no date | Connections wait until the date is known |
| A timed rule's successor with more ports reset its sessions | Only an equal rule took over | What both allow stays open |
| A removed gateway kept rules that were withdrawn later | Its guards are frozen, and they now hold grants | It drops those when it hears of its removal, and while it is restored from an old disk |
| A LAN that is a bridge of veths got in | It looks just like the machine's containers | Those get in only under the machine's own address, by NAT |

- **Cost.** Containers that are routed with no NAT need a route and a rule. So does an imaging LAN that asks a name server on another gateway's LAN. A removed gateway that is still the router parts its LANs.
- **What is left.** A connection that the kernel has lost track of goes on if a rule allows either end to open it.
- **Tests.** `e2e/guards/inward_linux_test.go`, `TestOnlyAHubInTheGatewaysOwnSubnetHasADoor` in `host/guard`, and `TestARemovedGatewayAppliesNoRuleBetweenItsLANs` in `host/netplan`.

A second tester (a model) found [three more faults](three-more-faults-of-a-gateways-seal.md).
