# Reaching a device behind NAT with no server

## The problem

A device behind NAT hears only from addresses that it has sent to in the last 20 s or so. The usual answer is a
keepalive from every device to a relay. A probe and its answer are about 250 bytes, so one every 15 s is 1.4 MB a day,
and 100 MB for a site of 70. A site's whole budget is 50 MB. That option was ruled out by this sum and not built.

## What was built

Gossip's links already cross the NAT, so their far ends are the relays, and the path layer adds no keepalive.
Most devices at a site link only to each other. They name *doors*: neighbours that link off site. A route is then
a relay inside a relay, 9 bytes each, and the same code serves a gateway that is itself behind NAT, a device with only
TCP, and IPv4 against IPv6.

Records first had one list for relays and doors. But trying a door starts a search for that door, so relays now
come first and doors only if there are none or they fail.

Measured with the lab, at production timers:

| | MB a day |
|---|---|
| a lone device behind hard NAT, links to reachable vouchers | 3.5 |
| the same with 14 of 20 vouchers behind NAT, retrying a punch with a back-off from 0.5 s to 5 minutes | 15.7 |
| that, with three tries and then one each 30 minutes | 4.3 |

Each is one minute, starting within a minute of the daemons' start, scaled to a day.

In that last organisation, with 96 devices, two minutes from 150 s on gave 12 to 56 MB a day for the uplinks behind
NAT, and 44 to 84 MB for the six reachable ones. Six of the twenty are over the budget of 50. Every link needs a
reachable site at one end or in the middle, unless a hole can be punched, so six sites carry most of them. Gossip picked
vouchers without regard to that. [Links](links.md#when-most-sites-are-behind-nat) has what replaced it.

## What proves a route

WireGuard moves to wherever an authentic packet last came from. For QUIC that would take a header of ours on
every packet, and for single messages a replay window that outlives restarts with no clock. A challenge bound to the route needs
neither, and keeps no state. It costs a round trip on each move: a one-way stream at 40 ms round trips had gaps of 0.02 to
0.5 s when its receiver moved, and up to 1.6 s when its NAT changed address without telling it.

The rule that a working route is never displaced had a cost that I did not foresee. A second daemon with the same key never
got a reply, since replies went to the first, and so it was never reported. Replies to a publication now go back the
way it came.

## A lying relay

A relay can tell probes from traffic, and pass only the probes. So a relayed route on which QUIC or WireGuard stays
unanswered is shunned even though its checks pass. The other end has to be told, since it still hears everything and
would keep replying through the liar.
