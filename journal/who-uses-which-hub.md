# Who uses which hub

**Problem.** [100,000 daemons did not start](health-system-live.md#100000-daemons). A model's study with the swarm found work that grew as a product:

- Every device fetched and verified every hub's record, and changed its hubs as it learnt of more.
- Every gateway's record was flooded to every hub.
- A lone device kept four QUIC links, and each cost its hub a handshake, memory and a comparison after every entry.
- When a hub died, its callers tried all the others, and all in the same order.

Figures are from one run each on a busy machine, so the counts mean more than the times.

## What was built

**The log lists the hubs, and a record is news only if it says something else.** That one rule replaced the gossip. It covers a hub that has moved, a hub that is not listed, and a gateway that has had to leave its first choices.
With no list every voucher's record is news, so a log before format 6 runs the same code and behaves as it did.

**One ranking** by weighted rendezvous hashing gives a device's sources, its record's holders, a gateway's relays, and the collector of a device that has no gateway. It is also the order in which a device looks for hubs.
Before format 6 the holders keep the order of release 66a9f5b0, since either release must find the other's records.

| question | chosen | rejected |
|---|---|---|
| Is a reachable voucher that is not listed a hub? | Yes, after all the listed ones. It changes nobody's first choices, and it can carry the entry that lists it when the others are gone | Only listed hubs: a mesh that had lost them could seal no entry to name new ones |
| How do hubs find a gateway behind NAT? | They work out its three hubs. Its record floods only if it names others | Computed hubs alone, as in the prototype: a site that passes only TCP 443 is rarely at its first choices |
| Does a listed hub's own word count? | It can add addresses. Only the admins can say that it is no hub | Believing what outsiders see: one liar could then close an honest hub |
| A hub is taken off the list | Everyone drops its record, and a live one tells them again | Keeping the record: it would become news, and all would look for a dead hub for ever |
| A hub restarts | Its record still spreads, since [its devices must publish again](bugs/hub-crash-hides-a-site-for-a-week.md) | |

## One link

A lone device still checks M+1 hubs, so an order needs nothing new. But the link carries the log, and its hub may lie or die. [The rules](../docs/design/links.md#who-links-to-whom) go by the length of the other hubs' logs.

- **The length alone was not enough.** An admin's signature on a laptop would reach only the liar, and no length shows that. A device at which somebody works therefore links to all its hubs.
- **The wait is 5 s, and not a round trip.** A large entry is slow everywhere at once, and a short wait would add a handshake for every laptop just then.
- **A hub tells its unlinked callers of each entry,** in one datagram. Otherwise an idle laptop would notice a dead link only at its next check, up to 10 s later.

A region of 1,000 simulated devices has 200 lone ones and 4 hubs (`qmesh-lab reach region --devices 1000`):

| links at rest | handshakes at the start, median hub | one entry, busiest hub | the last device has that entry |
|---|---|---|---|
| four | 1,924 kB | 244 kB | 1.75 s |
| one | 444 kB | 277 kB | 0.75 s |
| one, with the hubs listed | 292 kB | 240 kB | 0.75 s |
| [none](../experiments/hubs/no-link-at-rest.patch), with the hubs listed | 163 kB | 2,391 kB | 2.0 s |

**No link at rest lost.** It saves one handshake at the start, and pays one for every entry. The experiment fetches each entry over a new link. A pull by datagrams was not tried.

## Each change's own gain

This is one simulated mesh of 140 sites and 60 hubs, which starts and then loses some gateways (`reach --seeds 1000000:1000001 --size wide --hubs 60 --lease 48h --fault "gateways die"`). Each row adds to the one above.
The figures are a hub's bytes a second, over the whole run.

| | records | checks | probes | handshakes | leases |
|---|---|---|---|---|---|
| before | 20,859 | 3,877 | 3,996 | 4,760 | 7,365 |
| a dead hub's callers wait for their next | 20,684 | 3,486 | 3,674 | 4,802 | 7,039 |
| one link, though few devices here are alone | 20,529 | 3,505 | 3,687 | 4,727 | 7,798 |
| one ranking, with no list | 19,321 | 3,087 | 3,335 | 4,416 | 7,061 |
| the log lists the hubs | 5,925 | 2,851 | 2,404 | 3,432 | 4,427 |

All of them together, in the swarm of `health-system-tenth`, before the hubs took turns with orders:

| | before | after |
|---|---|---|
| the last lease | 12.7 s | 8.9 s |
| a hub's messages at the start | 92,896 | 48,583 |
| its kB at the start | 23,810 | 9,556 |
| its peak memory, median | 126 MiB | 79 MiB |
| the last device has a removal's entry, in calm | 14.6 s | 7.8 s |
| the same as three hubs fail | 18 lacked it at 16 s | 8.3 s |
| the whole swarm's memory | 16.2 GiB | 14.2 GiB |

The start also ended 3.8 s sooner, which accounts for part of its lower counts. A second run, with the turns, had its last lease at 10.2 s and 51,769 messages.

**In a mesh of over 15,000, only the hub of its link tells a lone device at once that another has died.** The others say so at its next check. In a test with 100 lone devices, the hubs' checks after one death fell from 389 to under 150.

## Liars

- 1,500 fresh seeds with listed hubs (`--seeds 1100000:1101500`) had 509 faults in which gateways lied. One missed its cut-off, at a busy laptop whose first hub had called itself congested and then fallen silent, and whose address then changed. It still lacked the order after 7 s, where its bound was 6.6. Seven missed `recovery`, and 139 `site-load`. That is 9%, against 7% in 400 other seeds before. The same seeds were not run on the earlier code.
- On 99 daemons, `reach/hubs-lie-and-fail` cut off eight thieves in 0.83 s at worst.

## What went wrong

- **A record named hubs that had never answered.** To sign one record and not three, a device names its first choices before they answer. At a site that could reach only one, the others stayed in the record, and tunnels kept trying them. They now leave it once they fall silent.
- **Putting off every link that replaces another was unsafe.** As a site starts, its borders all take the same hub for a moment, and would have kept it for minutes. Only a link to a hub that is back from a silence waits, and only while M others stand.
- **A full hub took no second link,** so a lone device whose one link led to a liar never got its entry. A link that a gap or an admin calls for now waits only for a hub that has no room at all.
- **Commands needed more than the log has.** `qmesh phone add` reads a gateway's LAN address from its record, so a daemon now fetches a listed hub's record when a command asks.
- **The simulator's fixed seeds are marginal.** Seed 707443 passed with only 3 of 8 draws of the network's losses before any of this, so most changes flip it. Two real faults lay behind other flips: [a server sought for one lost check](bugs/one-lost-check-has-every-device-seek-a-server.md), and a site with no UDP that asked for its outside address four times a second.

## Costs

- A device that has one hub left gives its next one timeout before it looks further, which adds that to [the bound](../docs/design/links.md#the-bound).
- A lying hub can delay an entry to a lone device by about 5 s. Before, the other links showed it within 10 s.
- A proposal that a laptop carries from a cut-off site reaches only the hub of its link, until somebody runs a command there.

**A packed device is little smaller.** In a small swarm about 100 kB of each is the queue of its QUIC listener, and 120 kB is the stacks of its goroutines. So 100,000 still do not fit in 44 GiB.
