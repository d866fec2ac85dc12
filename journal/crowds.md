# A crowd that shares one pace

**Problem.** With [tiers](tiers.md), a gateway of 120 laptops on 4% of a core kept its lease, but in one run delivered under half of 480 packets a second, up to 25 s late. A second run nearly kept up, so it stood on an edge.
I expected receipts, address records and greetings in its profile. Counting its messages by kind showed something else:

| messages a second at the gateway | before | after |
|---|---|---|
| checks of a session, one from each flow that gets no replies | 90 to 130 | 1 to 8 |
| probes of a route: calm; once answers were late | 50; 190 | 2 to 20 |
| "who are you?" to removed devices, which may not answer | 10 for each | 1 for each |
| removed devices' packets that took the routes' lock | all | none |
| checks for news; leases, at a lease of 30 s | 25; 45 | the same, at any size |

Tunnels' packets had 15% of the profile. Each end of a tunnel paced its questions by its own number of peers, and a laptop has few. A probe that went unanswered for 250 ms began a search,
which asked the gateway for its own record, tried relays, and sent eight packets again.

## Options

| design | verdict |
|---|---|
| pace every LAN flow by the size of the site | two quiet laptops would notice a cut between them 7 s later at a site of 70, for nobody's good |
| pace by the measured round trip | it reacts only after the answers are late, and the search has begun by then |
| **the crowded device says how many neighbours have tunnels to it** | built. It covers a server too. Release 58bc3ff refuses a probe with a new field, so the number has a probe of its own |
| the same beyond the LAN | not built. Those paths fail often, and their flows must move within 3 s |

That took the gateway to 99% delivered, with the worst packet 0.98 s late and the worst cut-off 0.25 s. [Bounded queues](late-packets.md) were in the same build. They drop packets and add no capacity, so the gain is the pace's.

## Later runs

The 99% was one run. A second, on a later build and a busy machine, delivered 89%, which **misses** the 95%, and cut off in 0.23 s.
A third had a log in format 3, and 12 of the laptops on release 58bc3ff, which keeps its own pace. The gateway kept its lease and cut off in 0.67 s. But it delivered 34%, some of it 7.9 s late,
and did not recover until it got its processor back. Its queue of checks stood full throughout. I have no profile of that run. My guess is the old laptops' retries and TLS dials, and the late packets may be those that a search sends again, which it keeps for 8 s.

## A site of 1,000

Being told failed there. The lab starves the gateway just as 1,000 first handshakes arrive, so it told nobody. Every laptop gave it up for lost, forgot it as a neighbour, and called for it by broadcast:
up to 75 a second, each read by 1,000 daemons. The rule that all hold back after any call does not work among devices that hear it late. So a device at a site of over 100 now takes its gateway to be crowded until told otherwise.
It never forgets a crowded neighbour for silence, calls for it with a chance of one in the crowd, and backs off its handshakes.

The start had costs of its own. Each new neighbour or border had every device sort all its neighbours three times and choose its links again, which was a quarter of the profile. The neighbours are now kept in order, and
changes are passed on once in 3 ms for each neighbour past 100. That left 6%. Another fifth was the lab's: all its daemons had one port number, and Linux looks at every such socket for a datagram to one that is down.

The site then stayed calm, but the target of 0.5 s was **missed**. In one run the gateway barred each thief up to 1.1 s after a hub of another site did, and the last laptop took 3.7 s. The 1,012 other daemons shared five cores, which were 85% busy, and that sets the second figure.
The gateway got through about 150 control messages a second and 40% of the probes. It never finished its 1,000 first handshakes, and searched for laptops whose answers it had dropped, so a crowded device now also gives its crowd that patience.
I did not run it again, and have no profile from the removals themselves. My explanation for the 1.1 s is arithmetic: at 4%, each millisecond of processor time that other goroutines get first costs an order 25 ms, and Go has no priorities.

`crowded-gateway` with all 161 daemons on one core also **misses** its 2 s. The worst cut-off went from 2.7 s, with five of seven removals signed in time, to 2.5 s with all seven. Each busy thread there gets under a hundredth of a core.
Its profile is flat: the replicas take 18%, Go's monitor threads 15%, the scheduler 12%, routes and sending 14%, and the disk 7%. With one core for the gateway and four for the rest, the worst is 0.28 s and no probe is lost.
In the simulator, a gateway of 240 that takes 2.5 ms over each packet still lapses after a start.

I first held a site's changes for 3 ms for every neighbour, from 101 on. The simulator's sites of about that size then passed their budget of bytes at a start, so only the neighbours past 100 count.

## What still grows, and why

| work | how it grows | why it stays |
|---|---|---|
| receipts | one for each device, now at about 20 a second and not 200 | each device must sign its own. Bundling them up the tiers would let one stolen laptop lose or spoil its followers', and a voucher does not verify what it files |
| a check on each tunnel in use after an order | one for each tunnel, over 24 s | an order must cross every tunnel within 30 s. It is under half of what WireGuard's keepalives cost |
| address records | one for each device that starts | later changes of borders now wait for the device's turn, once the gateway holds a record by which it can be reached |
| greetings | one reply to each device that starts | tiers go by the order of all keys. Replying late, by broadcast, would leave a newcomer thinking itself in the top tier, and it would link to the gateway. Not built |

## Costs

A laptop that is cut from a crowded neighbour, while both stay on the LAN, is slower to try a relay: by the rules, up to 14 s in a crowd of 120 and 20 s in any. One test took 6 s, against 0.3 among 20. A flow that gets replies takes 2.4 and 8 s. Moves and restarts are announced, and are as quick as before.
At a site of 1,000 a receipt waits up to 46 s unless somebody asks for it, so a laptop that is closed sooner leaves none.
