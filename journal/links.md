# Who links to whom

## The problem

Each device needs routes to M vouchers that no one voucher controls, or a lying gateway could hide a removal from its site. A link costs
about 134 bytes each 10 s, and a site's uplink has 5,800. So 70 devices can't each link off site: a few must do it for all, and laptops
come and go.

## Choosing the few

These were weighed on paper.

| option | why not |
|---|---|
| the first few members of the network in the log | they may all be switched off |
| every device polls a remote voucher, seldom | no election, but no push either: at the budget, a site hears about once a second, and far less often at night |
| a ring on the LAN, where the devices whose arcs cover three fixed points link out | heals itself, but is 17 hops round, and in a small site one device covers all three points. If that is the stolen one, nobody hears |
| everyone links to the three lowest keys | one hop, but 70 links on a laptop, and 1,000 on a large LAN |
| **everyone dials three lower keys at random; whoever finds fewer than three links out** | chosen |

The three scouts are always different devices, every other device has three disjoint paths to them, and nobody needs to know who is alive
beyond its own dials. `TestEveryDeviceHasRoutesToMVouchers` checks the routes with a third of the devices off.

## Three things that real runs corrected

**Late dials started more dials.** A peer that had not answered in 2 s stopped counting, so the next was dialled too. When 140 vouchers
started on slow machines every dial was late. It was one of several loops in the [cold start](cold-start.md). I capped the dials under way at
six (47f04eb). That bounded it, but a cut-off site still sent 1,200-byte QUIC handshakes to nobody for as long as it was cut off. Now
a device knocks with one byte, and dials only who answers.

**A dead link counted as live.** An independent scenario (`scenarios/independent/detours.yaml`) took the uplink from a gateway and all but
one of its laptops. The removal needed 31.4 s, and broke the promise. I had relied on QUIC's idle timeout of 25 s, after which the search only
began. A shorter timeout would make quic-go ping at half of it, and spend the idle budget. So a link that has been silent for 12 s stays up but
stops counting. The same scenario then took 7.8 s.

**Restarts went unnoticed.** I assumed that a stateless reset would end a link to a restarted peer at the next packet. quic-go sends none for a
packet of 42 bytes or fewer, and a ping or a digest is about that. A waiting device was admitted 25 s late. Connection ids are now 8 bytes, which
lifts a digest over the line, and a voucher that starts knocks at its LAN and at the other vouchers.

## When most sites are behind NAT

The choice first ignored who was reachable. With 6 of 20 sites reachable and NATs that close in 20 s, the busiest of the six idled at 63 MB a day, and
119 in the first two minutes, against a target of 50. I blamed relayed links, which cross a relay's uplink twice, and QUIC's acknowledgements. Counting
packets by type at the uplink showed that these were little more than half. All figures are MB a day, from a shared machine.

| mean of the six reachable sites | any voucher | reachable vouchers first |
|---|---|---|
| direct links | 13.4 | 22.4 |
| relayed links | 10.3 | 0.5 |
| probes: keepalives to relays, and tries to punch | 12.1 | 0.4 |
| records and lookups, since each change of relay is a new record | 2.4 | 0 |
| **all; the busiest** | 38; 63 | 23; 30 |
| mean of the sites behind NAT | 21 | 5 |

| option | verdict |
|---|---|
| any voucher, punching where it can (up to 7306ddd) | the left column. A punched link spares the reachable sites, but each gateway then needs keepalives to two relays, which cost more than links |
| a bare datagram in place of digest and acknowledgement | on paper, 80 bytes against 134. It needs liveness and restart detection of our own, and leaves the renewals |
| scouts at easy NATs punch to each other, and the rest link to reachable vouchers | on paper, a third off at one in ten, which still misses. It needs the NAT's type, and such scouts are no doors |
| two scouts and the gateway | a quarter off, but then M−1 liars and a stolen scout cut a site off |
| **links go to reachable vouchers, and a gateway with scouts keeps one** (58cd99b) | the right column. The link is the keepalive |

Who is reachable is hearsay that a gateway can withhold. Had scouts shared out the reachable vouchers, a gateway that told each a different story could have led all
three to its fellow liar. So they share out all the vouchers by the log, and each prefers a reachable one within its share. The price is a relayed link when a share has
none, which is a sixth of the load with three reachable.

**Two idle minutes hide the renewals.** Every voucher asks every other every 72 minutes, when every NAT between them has closed. With a lease 30 times shorter,
probes outweighed those messages three to two. Now a message after a silence goes to the relay that its receiver names, and the reply returns that way (097d8c3). My first version
let any proven route attract the reply. Then whoever inherited a peer's old address could have drawn its traffic by replaying one message, so only a device's own relays may.

**The first start got worse before it got better.** 140 gateways with 14 reachable took 72 s to get leases on a starved machine, and sent 20,000 knocks a second. A voucher whose first
choices were late knocked at everyone, forgot those that answered, and knocked again at the next review. That loop was old, and my notice for each arriving record drove it. Searches also punched
for every pair of vouchers. After b42f644 that start takes 4 to 12 s. It still moves about 14 MB through each reachable site, once, where the old choice moved 9.

**Nearest by exclusive or is not a fair draw.** Of 35 reachable vouchers, the busiest idled at 52 MB and the least at 12. A model of the choice with other keys showed no such skew,
and I nearly dropped the idea. With a score for each pair (bdef7ed), the same run gave 41 and 17.

## A new device

Among 9,800 daemons one add took 7.3 s where the others took 0.8. The device added just before was still fetching the membership, from its invitation's vouchers, across 100 ms and 2% loss,
with its own gateway on the same LAN. It holds no log, so it cannot tell which neighbour is a voucher. But beacons already say who is a door, and no waiting device is one. Now it dials one
door as well. A false door costs one turn of pulling. In `scenarios/newcomers.yaml`, each of ten devices had the log 3.1 to 12.5 s after the first voucher accepted its add, and now has it in 47 to 79 ms.

## A laptop with a way out of its own

`detours` had passed by luck. With another seed the one laptop that kept an uplink was no scout, so it linked only to its cut-off
gateway and neighbours, and heard of three removals when the uplink came back, up to 46 s later. `tethers` has four such sites, and
failed at all four.

| option | outcome |
|---|---|
| every device polls a remote voucher within 30 s | on paper: 70 polls over the idle budget, all the time, for a rare case |
| look off site when the machine gains an address | on paper: the second way out may be older than the failure |
| **a gateway that has lost every other site tells its LAN** | chosen. The slowest cut-off was 9.9 s in `detours` and 8.3 s in `tethers`, on a shared machine |

It costs nothing while the uplink works. When the uplink returns, each device may make one link off site and drop it within 12 s, much as
behind a dead gateway. A gateway says nothing in its first 15 s, so that a cold start does not set it off. The word of two scouts counts as the gateway's, in case it
withholds: with the gateway's word ignored, the slowest cut-off in `tethers` was 11.6 s. One scout's does not, since it may be an imaging box that is kept off the internet.

That left a site which still has links to another that is cut off with it. With seven sites cut off together and one laptop of 70 let through, three seeds of three broke the promise.

| option | outcome |
|---|---|
| a gateway with a failing link samples the vouchers, and names silent ones for its LAN to try | on paper: it covers every kind of way out. But the uplink still works, so 70 searches cost it up to 60 kbit/s for as long as the partition lasts, and a slow cold start would set it off everywhere |
| **a device whose routing table sends it out through another network links as a lone device does** | chosen. It sends nothing until then, and trusts nobody's word |

The lab's hosts have one network each, so that partition still failed there, as a firewall's exception for one host would: see the next section. On real interfaces the test passed four
times of four, and failed four of four without the rule. Its first three versions passed either way. In them only one voucher was reachable, so every laptop kept a route out and became a door.

## A way out that no routing table shows

`scenarios/region.yaml` cuts seven sites of 17 off together and lets one laptop through. It broke the promise with seeds 2, 3 and 5 of six: a removal signed inside stayed
there until the heal. With seed 1 the laptop held a link across from the start. With seeds 4 and 6, and in the failing runs too, a removal made at the cut took 18.5 to 22.7 s to reach it.

I had rejected sampling because 70 searches are costly. A bare ping is not, and the gateway can supply the address, so that a laptop needs no lookup either.
The rule has [since been replaced](reaching-the-last-device.md). With it all six pass, the slowest cut-off in 17.8 s on an overloaded machine, most of which is noticing that a link is dead.

| choice | instead of | why |
|---|---|---|
| the news goes to every link | the LAN alone | a gateway's own links may all lie on its side, and a lone device has no gateway |
| most of the sample, or over a quarter of all vouchers | a third of the sample | on paper, when 14 of 140 are reachable and a random tenth die, a third is passed about once in 200 times, at every site and for days |
| only a direct answer counts | any answer | the laptop that had crossed began to relay for its gateway, which then saw no split, and the laptop's links expired. One run in twelve, in virtual time |
| a device crosses only if the voucher is named again | at the first answer | or at the heal a whole site would dial |
| the voucher accepts three, and an answer counts for 35 s | whoever is answered crosses | see below |

**Overload looks like a split.** The first version was run with 235 daemons and 140 vouchers on a machine whose load average passed 1,000. During the start every gateway
saw a split, and 196 devices took 834 links off site, since they got answers that their gateways missed. That is the kind of loop that broke the [cold start](cold-start.md). When many can cross, the
fault is the gateway's, so it now accepts three. The next such run, at a load of 600, had two false alarms and 12 needless links. Starved further, on one or two cores, 111 to 133
gateways still raised the alarm and took 5 to 20 links, where the first version took 0 to 2, and the start failed without the rule too. So the runs do not show the cap's worth, and only its bound does. At 9,800 devices a false alarm everywhere would be 1,000 pings a second, and
at most nine links for each voucher at a time. That is arithmetic: no run of that size was made.

In that run of 235 with seven sites cut off, the uplink of the site of 70 carried 207 kbit/s without the rule and 219 with it, over 33 s of the split. So what devices already
spend on searching for anchors and vouchers that they cannot reach is far more than this adds. With two of six reachable gateways dead in `idle-nat`, nobody saw a split, and the busiest
uplink was at 237 MB a day before and 232 after.

`idle.yaml` gave 10 to 138 MB a day without the rule and 19 to 85 with it, as the machine's load varied: its window still holds the end of the start. Sampled from 150 s instead, every site's
figure was the same to the megabyte, with two seeds.

The two older rules stay. A site that is adrift searches in full, so it finds a way out that passes only TCP, and the routing table needs no threshold and no gateway's word.

**A link that outlived an outage could stay blocked.** `TestABusyLinkWorksOrEndsSoonAfterAnOutage` failed now and then on a loaded machine, with and without this work, and with a lag
of 7 ms it failed on a first try. QUIC's next probe can be as far off as the outage was long. A link that returns after 16 s with a write outstanding is now ended, and twelve more lags pass.

## What remains

At 14 of 140 this missed the target twice over. [Idle traffic](idle-traffic.md) takes that up.

Fewer vouchers now hold the scouts' links, so a reachable liar holds more of them. In one of 60 removals in `scenarios/rural.yaml`, an order was complete only at
the liar for 3.9 s, and the cut-off took 4.3 s. An admin's desk was getting no pushes from its own gateway meanwhile. The likely cause, not confirmed, is that in
a flat network a scout may follow its off-site voucher, and then waits for a digest if that one withholds. It was: see [slow gateways](slow-gateways.md#the-deciding-signature-can-be-the-slow-one).
