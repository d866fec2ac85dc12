# Leaving a TCP connection at both ends

**Problem.** `TestSubnetRouteOverTheGatewaysEndpoint` lost about 330 ms of pings in one run of 24 on a loaded machine.
A laptop moves to another network, and then a subnet route is added that covers its gateway's endpoint.

**Wrong guesses.** The first was a gap between the two filter tables and the routing rules. The second was the move itself, and the third a
new WireGuard handshake. Without the new route none of 80 runs lost a packet. With it the kernel counted no drops, there was one handshake, and
the gateway answered every ping.

**Cause.** Packet counters on both machines showed the laptop sending over UDP and the gateway replying over TCP. After the move the laptop had
raced the two. UDP won at its end, and TCP at the gateway's. Only the end that dialled looks for something better than a connection, and it had
nothing to better. The gateway doubted its own path only after a minute. The new route then fenced the connection, since only the
daemon's UDP port crosses the fence, and replies were lost until the gateway's check timed out.

| option | result |
|---|---|
| leave it | 6 of 81 and 7 of 85 runs of a shortened form of the test lose packets, with 36 and 40 running at once on 10 cores |
| challenge a UDP path as soon as the peer is heard on it, if ours is TCP | 0 of 81, and 0 of 72 of the test itself, with 36 at once on 12 cores |
| let the daemon's connections cross the fence | not built |

**Choice.** The second. It uses the challenge and the backoff that were there, and a tunnel no longer runs over TCP in one direction for no reason.
`TestAVoucherLeavesAConnectionThatItsPeerDoesNotUse` loses UDP at each moment of the race, and fails without it.
The third is still needed for a gateway that is reached only by TCP at an address inside its own subnet.
