# Answering by the gateway

A member on a routed LAN can be called at its LAN address. The call comes from the gateway, but the default route takes the answer to the router, in the clear.
[Two earlier fixes](bugs/answers-from-a-lan-address-leave-by-the-router.md) routed the mesh's own ranges back to the gateway. That cannot work for a caller with a routed subnet's plain address.
The same address may be a far clinic's scanner, whose call came from the gateway, or a second LAN of this site, whose call came from the router.

The leak was wider than the known issue said. A caller keeps its plain address within the gateway's own network. A member of another network can sit on that LAN too, and its fence need not hold the caller's subnet at all.
The first test missed this, because its caller from another network arrived under a unique address.

## Options on Linux

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| Route every routed subnet to the gateway | It cuts off the site's second LAN. It also takes the member's own new connections to those numbers, since Linux looks up the route again once it has chosen a source |
| Put those subnets in the fence | Every laptop would lose more home networks, for a case that only a machine at its clinic has |
| Mark the calls that come from the gateway's MAC | That MAC changes at a takeover, and answers would leak until the guards noticed |
| **Mark the calls that come from no router's MAC** | Chosen. A MAC that is unknown or stale sends the answer to the gateway, which is the safe way |

The mark is kept on the flow, and routes its answers to the gateway. The filter refuses a marked answer by any other hop, so the answers stop if no process keeps the proof.
Only callers that the mesh could have brought are marked: members, the fence's subnets, and subnets that a rule connects with the LAN address. Otherwise a router whose frames bear another MAC than its ARP answers would lose the whole internet.
A mark is never cleared, or one forged packet by the router would turn a live connection's answers to it. A router's MAC that is also the gateway's does not count, since some Wi-Fi repeaters give every machine the same one.

The kernel forgets a UDP flow after 30 s, and a later answer then looks like a new datagram. To a subnet outside the fence it left by the router. So the filter keeps each such caller's address and ports for a day, and refuses the late answer.

A container's published port now works with no route, where it used to be refused. The first try failed there: the lasting table runs after the live one, and overwrote the mark.

The older routes for the mesh's ranges stay. A mark can only change a route that exists, and a machine may have no default route.

## Windows

Its filters for flows see no MAC. A second route on the LAN adapter might serve, since Windows picks among the routes of the source's own adapter. But Wine cannot show whether it does, and a wrong guess would leak.
So the call is refused unless the owner's routes lead back. That costs a Windows server the calls from a second routed LAN of its site, until it has a route for that LAN. Only the filters' model has run this.

## Cost

A machine at its clinic reads its ARP table once more at each look, and each arriving packet meets one more set. Each proved address takes one more rule and table.
