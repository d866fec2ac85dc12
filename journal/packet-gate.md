# The packet gate, and routes that cannot leak

**A gate, not `RemovePeer`.** Removing the peer would cut a device off, but it waits for goroutines, cannot express a lease or a
phone behind a gateway, and would make the cut-off depend on housekeeping. So the gate asks the current view about every
batch, and peers are dropped 100 ms later, off the order's path. The tests publish a view without telling the tunnel.

At 9,800 members and 100 rules, a packet costs 348 ns alone and 25 ns in a run of one flow, which is what segmentation offload
delivers. A new flow costs 830 ns, and a new roster 58 µs. Only a batch's own verdict is reused, so no cache outlives a view.

**Who sent it.** wireguard-go does not tell the TUN device which peer a packet came from. It checks the source against its own
allowed IPs, which lag the view. For members' addresses that is harmless, since none is given out twice. A subnet or a phone can
move, so the gate keeps a mirror of the allowed IPs and demands that the mirror and the view agree. Without the mirror, the test
passes the old router's packet after a move. Addresses are never taken from a live peer, because that needs a reset to be safe,
and removing a phone would then disturb every tunnel to its gateway.

**A voucher that has just started.** A lapsed voucher keeps its members' tunnels, and the view first showed "not synced yet" as a
lapse. A gateway back from a week off would have passed a removed device's packets at boot. The view now says which it is.

**Flows are tracked even with no rules.** Otherwise a network's first rule would stall the downloads that it allows: the
server's next packet would belong to no flow. An ended flow stays on file, or its replies would pass as a new flow the other way.

**Ending a connection.** The gate first reset a forbidden connection only when it next sent. A run of the rules test then hung: one end had
nothing left to send, and was waiting to read. The gate keeps no sequence numbers, so it gives that end a segment out of sequence, and
resets the answer. On TUN it does neither for a removed device, so that a capture never shows a packet from that address.

**Routes.** [Failing closed](failing-closed.md) replaces this design. Three leaks or lock-outs, each now a test in namespaces:

| case | what would happen | answer |
|---|---|---|
| the daemon dies, and its routes go with the interface | mesh traffic follows the default route in the clear | an `unreachable` twin under each route |
| the laptop joins a LAN with a routed subnet's range | open connections continue onto that LAN | a rule sends the mesh address's packets into the tunnel or nowhere |
| a subnet route covers its gateway's endpoint | the tunnel is routed into itself | a rule gives the daemon's port the routes that it would have had |

The first version only dropped the looping packets in the third case, which would have left the device with no path. Putting all routes
in a table ahead of the main one was considered and not built: the twins left by a crash would then hide a LAN of the same range.
The third case's test later lost one ping in about 80 runs: routes went in in a map's order. With the daemon's way out added first, 360 runs lost none.

**The way round.** A review found what the tests had missed: they only ever sent through the tunnel. Linux delivered cleartext UDP
from the LAN, with a member's address as its source, to a socket bound to the mesh address. No routing rule can stop that, since
local delivery is looked up first, so there is now one nftables table. The interface gets no address until it is in place.

**Names** are answered inside the gate, at an address that no member gets. With no socket, nothing on the LAN can ask, and no
other server's port 53 is in the way.
