# Idle traffic with one site in ten reachable

## The problem

With 14 of 140 sites reachable and 70 devices at each, the busiest reachable site came to 128 MB a day against a target of 50. I counted packets by
type and size at those 14 uplinks, with the lease shortened and the result scaled back. All figures are MB a day, the mean of the 14, on a shared machine.

| | before | after |
|---|---|---|
| links: about 48 end at each | 56 | 28.5 |
| confirmations: questions and answers between vouchers | 21 | 6.9 |
| the probes and lookups that those set off | 7 | 2 |
| grants for the sites' devices | 23 more at 70 devices, computed | 0.5 at any size |
| records and their refresh, at 70 devices, computed | 8 | 2.2 |
| **measured, at 4 devices a site; the busiest** | 86; 105 | 38; 47 and 45 in two runs |

## Links

| option | verdict |
|---|---|
| trim QUIC's connection ids and the digest | on paper, 112 bytes against 134, and no stateless resets |
| one datagram each 10 s, in alternate directions | on paper, half again. But a NAT that closes at 20 s would, and a dead link would show later |
| scouts punch to each other | on paper, 40% off if most NATs are easy, and nothing if they are hard. Such scouts are no doors |
| **a bare MAC for "my last message again", echoed, with the stream as fallback** | chosen: 70 bytes |

I had [rejected](links.md#when-most-sites-are-behind-nat) a bare datagram because it needs loss recovery and restart detection. With the stream as fallback
it needs neither, and the replica and the simulator do not know of it. A lost digest is repeated about a round trip later than QUIC did it.
QUIC's idle timeout had to go, so gossip now ends a silent link itself.

My first MAC covered only the sender's own count of messages. A relay could then have passed beats, dropped the other end's summary, and kept
a useless link looking alive for good. It now covers both directions. Eight bytes of MAC left the busiest site at 38.5, and six at 35.9.

## Renewals

| step | renewals at a reachable site |
|---|---|
| every voucher asks all 139, and each device renews by itself | 29.6 |
| ask a bare quorum, and call the site to renew together | 14.6 |
| confirm every L/22, and use a relay that last spoke through another | 9.2 and 9.7 |

A quorum of the nearest keys would have left half the sites unheard for many hours in `qmesh status`. I first asked the next in key order, so that
of any two vouchers one asks the other, and counted a question as news of its sender. But a question can be replayed, and a voucher with a dead downlink
still asks (`TestASiteThatOnlyAsksIsNotShownAsHeard`). Rounds now take the others in turn, so each answers within 4.6 hours. Renewals then came to 9.1.

Confirming less often is the one step with a price. A site that is cut off at the worst moment keeps 44.3 hours of a 48-hour lease, where it kept 45.1.
The most that a lease can last is unchanged, and so is the age that a device takes as usual, and with it what a liar can take away.

Two more ideas stayed on paper. A question that rides on an answer saves a sixth. Signed answers that a relay gathers once for all its
gateways would cost about 3, but are a second protocol.

## What only a large site showed

Each device sent its record to two far vouchers every day. With that timer shortened, this came to 7 MB at a relay. It is now weekly, so a
second or third anchor that loses its disk may lack a record for that long.

At a site of 70 with public addresses, a few laptops signed a new record every minute or two, which cost 5 to 15 MB. They did not know that they were
reachable, and named their reachable neighbours as doors. Those sent a beacon every 280 s, and a door is dropped after 90.

## Dead gateways

Every figure above had all gateways alive, though clinics lose their uplinks for days. With a tenth dead, the busiest site carried three to four times the target.
A voucher knocks at a dead first choice every 10 s, and a search outlasts its need by 8 s, so the search hardly ever stopped. Each relay that it turned to then searched too.

| the busiest site, MB a day | 4 of 40 gateways dead | 2 of the 6 reachable ones dead, among 20 |
|---|---|---|
| before | 167, 202 | 224, 214 |
| after a minute of silence, one attempt for each search, by every way at once | 94 | 151 |
| **and lookups and relays only once a minute** (ca33ad1) | 69 | 68 |

Knocking less often would close the rest, but the knock is what rejoins a partition, so I left it. To see what this costs the main job, three of nine sites were cut off for
153 s, on lossy links and mostly behind NAT, with a removal meanwhile. Over eight seeds the last device barred the key 0.4 to 0.6 s after the heal before, and 0.3 to 0.7 s after.
What does wait longer, by up to a minute, is a peer that comes back by a relay alone while nothing urgent is for it.

My first version delayed an order for such a peer by 4 s as well: its fresh search began with the likely ways, which the endless one had long left behind. A test caught that.
A search for a peer that has long been lost now tries relays from its second step.

It also put TCP among the steps that wait a minute, so a site with no UDP took up to 18.7 s to rejoin, and nothing bounded that. The independent check found it, and such a site now dials in every search.

That check also saw one such site, out of 40, stay apart for 40 s under overload, before any of this (994cea9). I guessed that none of its first choices lay on the healed side, and taught
the rule for splits to ping over TCP. But 96 heals in layouts made to provoke that took at most 8 s without the change, and 10 s with it, so I took it out. The same seed passed in 54 more runs, 16 of them starved of processors, and the slowest rejoined in 16 s. The cause is still unknown.

## What remains

The margin is under 3 MB. Links are three quarters of the total, and 56 of their 70 bytes are IP and UDP headers, so only fewer or better spread
links can gain much there. Behind a hard NAT about one question in ten still sets off a search, for a reason that I did not find.

## With hubs and borders

The targets are 50 MB a day for such a site, and 10 MB for a lone device.

| MB a day: mean, busiest | a hub's site | a site behind NAT | a lone laptop |
|---|---|---|---|
| 14 hubs among 140 sites | 152, 179 | 13, 16 | 8.6, 9.0 |
| 28 hubs | 83, 104 | 13, 16 | 8.7, **10.2** |
| 14 hubs, and a tenth of the gateways died 10 minutes ago | 233, 896 | 20, 27 | **10.4, 10.7** |
| 14 hubs, and a tenth of the other sites have no UDP | 174, 270 | 13, 16; with no UDP 40, **64** | 8.7, 9.4 |

The figures count IP bytes both ways in the simulator, in one run each of `qmesh-lab reach traffic` (`--reachable 0.2`, `--dead 0.1`, `--walled 0.1`).
A dead site counts what is sent to it. They leave out the fleet's health and lease renewals.

With k sites behind NAT for each hub, and V vouchers, **a hub carries** the sum of these:

| part | MB a day | at the co-op, with 14 hubs |
|---|---|---|
| its links, as a line through the first two rows | 28 + 14k | 152 |
| [the fleet's health](../docs/guides/monitoring.md#seeing-every-site), as any site | 6.4 | 6.4 |
| the same, relayed for its sites | at most 13k | at most 117 |
| the same, if it is one of the five collectors | 1.3V | 184 |
| [lease renewals](panels.md#the-cost-of-a-round), 40 rounds a day | | 3 to 6 |

So a hub needs an uplink that is not metered.

**A dead hub costs every site,** since each [keeps looking for it](../docs/design/links.md#looking-for-the-rest). On real daemons, with 4 of 40 gateways dead, the busiest site behind NAT carried **56 MB a day**.
That was one whose own gateway had died. The busiest hub carried 122 (`scenarios/reach/idle-uplink.yaml`, one run, which fails its limit).
