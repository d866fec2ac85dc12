# Removing 5,000 devices at once

## The problem

After ransomware, admins remove thousands of devices in one change. The target is 10 s on rural uplinks, and 1 s for a theft just behind. No such removal had been run on real daemons.
`scenarios/mass-removal.yaml` has 100 daemons at 20 sites, and a log of 9,800 members. Its first run took **29 s**.

The list of keys is 170 KB, which is 1.4 s at 1 Mbit/s. It was in the entry, in each approval and in the certificate. The certificate was too large for a datagram, so it went both ways over every link.
Each summary then named 5,000 bars, in 45 KB. The busiest hub carried 18 MB before the deciding signature and 26 MB after it. Each daemon also used 3.5 s of processor time.

## The options

| option | outcome |
|---|---|
| **Name the list by its hash, once the reader has it** | Built. The list has spread long before the last admin signs, so the certificate is under 1 KB and takes the usual fast path |
| Prefixes of keys | Not built. 20 KB is still many datagrams, and its meaning depends on the reader's roster |
| Forty certificates of 128 keys | Not built. The bytes are the same, with forty times the signatures |
| Send the whole certificate down a tree | Not built. One copy from a thin uplink still takes 1.4 s, and then a lossy satellite link takes several round trips |

Signatures still cover the whole list, and nothing stored changes. Orders of format 3 are never abridged, since the fourth release reads them. A log in format 3 therefore still sends whole lists, which I did not time.

A device that lacks the list asks **every** neighbour that offers the certificate. Pulling from one would save bytes, but a liar could then drip its answer for 12 s at each hop.
A list is kept for a minute after it is logged. Otherwise a slow site's late copy would make each of its hubs ask that site for 170 KB.

## What each change gained

Each row is one run, and adds to the row above. All had 5 cores of an overloaded machine, so the times are rough and the bytes are not.

| build | the 5,000 | the busiest uplink, before and after the deciding signature |
|---|---|---|
| before | 29.1 s | 18.3; 25.9 MB |
| abridged orders, and one item in a summary | 2.8 s | 10.6; 1.9 MB |
| the first approval takes its list from the entry beside it | 3.5 s | 10.6; 3.8 MB |
| the same, with that list sorted. Signatures are judged once for all the keys, and the account reads less | 4.0 s | 5.9; 1.8 MB |
| a roster's shard is copied once for an entry, and not for each key. Two runs | 2.4, 2.5 s | 5.5, 5.7; 2.4, 1.7 MB |

The third row gained nothing, though its test passed. A change lists keys as the admin typed them, an order sorts them, and my test had used a sorted list for both.

The first three profiles were led by work that was repeated for each key: judging the same five signatures (11%), gathering ballots that format 4 never uses (16%), and copying shards (25% while the entry spreads).
The collector took as much again, since a small heap may grow by only a fifth between collections.

## What is left

**The theft misses its second on 5 cores.** It took 2.1 and 2.5 s in the last two runs. Earlier runs had passed only because the theft's admin was stuck behind a starved daemon until the rush was over, so the scenario now gives that desk a core.
A daemon spends about 0.6 s of processor time after the certificate, and there 25 share each core. The collector is two fifths of that, and the rest has no peak: the replica's notes, the database, the survey and 5,000 lines of log.
In one run on 32 idle cores, the 5,000 took 0.74 s and the theft 0.38 s.
The fast path waits for none of it, but an admin's command does. [Performance](figures.md#many-removals-and-many-tunnels) has the current figures.

The proposal itself takes about 18 s to reach another admin behind a thin uplink, since several hubs pull it from the first one.

## The limits on the way

| limit | with 5,000 |
|---|---|
| a command line: 32 KB on Windows | too small, so `remove` takes `--from FILE` |
| an order: 110,000 keys. An entry: 3.5 MiB. A message: 4 MiB | 170 KB |
| a datagram: 32 KiB | too small for the list, so approvals also never went straight to other vouchers. Abridged ones fit |
| the bars' file: 2,048 keys | [a bug](bugs/mass-removal-overran-the-bars-file.md) |
| receipts that are offered unasked: one message | the rest are signed on demand. Only 1,024 keys keep the times of their bar |
| a watcher's backlog: 16,384 events | 10,000. Past about 8,000 devices `watch` may end, and says so |
| an alert | one, which names two devices and counts the rest |
| places kept for `add --replace`: 256 | too few. The runbook says to enrol the rebuilt machines afresh |

`TestFiveThousandDevicesAreRemovedInOneChange` follows the list through the record, the log's CSV, an order as text, and a site that was off.
