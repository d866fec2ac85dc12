# Moving a flow before a timeout runs out

## The problem

When hubs died at peak, satellite sites' flows were silent for 12 s. A site that got a new address and only TCP 443 was silent for 23 s. Removing a border silenced its neighbours' tunnels for up to 0.74 s.

A search waited one timeout before it probed the old route, another before it tried anything else, and then tried one way in each round. A timeout by satellite is 1.5 s.
A device kept handing packets to a hub by UDP for 24 s after it had last heard that hub. It never asked again for the record of a peer's gateway. It knew a far border only by a short id, so it did not see that border's removal.

## Options

| option | verdict |
|---|---|
| probe a second route for every tunnel, all the time | its cost grows with the tunnels, and idle pairs would no longer be silent |
| always send by two relays | it doubles the load on the thinnest uplinks |
| shorter timeouts | a full queue would move tunnels for nothing |
| while in doubt, copy packets to ways taken from the peer's record | **chosen.** A false alarm costs up to 64 KiB, and changes no route. Only the paths to the spare hubs are kept open, and tunnels share those |

## Figures

Longest silence of any flow, in seconds, on a shared machine. Each figure is one run.

| build | `relay-dies`: one hub | two at once | `new-address-and-443` |
|---|---|---|---|
| before | 7.0, 5.3 | 11.0, 10.8 | 9.7, 9.8 |
| one spare, four ways in a round, and going round a hub in doubt | 2.5 | 3.1 | 2.9 |
| two spares | 3.1 | 2.6 | 2.9 |
| a one-way flow is checked without waiting for three packets | 2.7, 2.6 | 3.3, 1.9 | |
| a hub in doubt is no spare | 2.6, 2.2 | 2.7, 2.7 | |

Probing four ways at once costs most when every flow fails, as under overload or at a thief. On four saturated cores, `udp-blocked` took 231 s of processor time against 190 before, and missed its 2 s limit by 0.6 s.
Other changes lay between those two builds. Such rounds now share a budget, which left the figures above as they were: 2.7, 2.7 and 2.7.

The three changes of the second row were not measured apart.

A one-way flow sets the floor. Its sender learns of a fault only by asking, which it does 1.0 to 1.4 s after the last answer. That answer was 0.3 s old when it came, and the next is overdue after 0.95 s.
A server with many peers asks less often, up to every 12 s, so its one-way flows still move that late. Flows with replies do not depend on that.

## A removed relay

Packets inside a relay when it is removed are authentic, and the receiver could safely take them for a moment longer. That would make "nothing from a removed key" depend on a timer, so it was not done.
The sender keeps its last 128 relayed packets instead, and sends the newest again. Four flows of 50 packets a second then lost none when their hub was removed, and ten lost none through six removals of borders.
Batches of over four packets are not kept, so that bulk transfers pay for no extra copy.

## One hub, and two families

A lookup skipped the holders that did not answer the asker, though a relay could reach them. A laptop with only TCP 443 never found 3 to 11 of 20 servers, and now finds all in 1.5 s.

Two hubs always wrote straight to each other, even when one had only IPv4 and the other only IPv6. Among nine such hubs, 19 of 99 readings of `status` said that a gateway was not answering.
Preferring relays that have both families made that worse, 56 of 99, because a hub's own messages never came to that choice. With those included, it was 0 of 99. Five hubs had not shown the fault at all.
