# A device with only IPv6 forgot its neighbours, and lapsed

- **Found by** an independent tester (a model) of links.
- **How it showed.** The hubs had only IPv4. A server with only IPv6 renewed through a neighbour that had both, and stopped after 100 s, though their link stayed up.
- **Cause.** A machine that has IPv4 broadcasts its beacons only by that. The server heard one reply to its greeting, and forgot the neighbour after three missed beacons. It asks only neighbours and vouchers for leases.
- **Fix.** Such a machine copies each broadcast to the members that it hears by IPv6.
- **Cost.** One datagram on the LAN for each such member and beacon.
- **Test.** `TestANeighbourWithOnlyIPv6KeepsHearingOneWithBoth` in `internal/network/route`.
