# A member's answers left by the router in the clear

- **Found by** an independent tester (a model) of gateways with a standby.
- **How it showed.** A far laptop called a member at its LAN address. The answers, for a mesh address, went to the router and were read on the uplink. It showed for a plain server, for a gateway after a handover, and for a withdrawn standby.
- **Cause.** The guards let any answer out on a proved link, and left its route to the main table. A machine with no route to the mesh used its default one.
- **Fix.** A proof keeps its gateway's address on the link, and answers for the mesh's ranges are routed there. The filter refuses them to a default router that is not the gateway.
- **Second fix.** A new tester found that this cut off a member's second address, a local VLAN in an unused part of the range, and every member while a new pair had not taken its address. A route for 10.0.0.0/8 still leaked. So the route now serves all the member's addresses there, covers only each /16 in use, wins over wider routes, and moves to a shared address once that answers. The last has no test of its own.
- **Third fix.** Two cases were left: Windows, and callers with a routed subnet's plain address, which may also be a second LAN of the same site. [An answer now leaves by the neighbour that its call came from](../answering-by-the-gateway.md).
- **Test.** `TestAMemberAnswersAtItsLANAddressByTheGatewayAndNeverByTheRouter` and `TestAnAnswerLeavesByTheNeighbourThatItsCallCameFrom` in `e2e/guards`, and `TestTheFiltersKeepTheGuardsPromises` in `internal/device/host/winfw`.
