# Spreading entries, votes and seals

## The problem

A non-voucher may receive 12 KB for one removal. A seal of 74 signatures is 4.9 KB of that, and the order, which is flooded on
purpose, arrives on each of about five links. So the seal must arrive once, and the five admins' separate votes must be nearly free.
An add must still reach 1,000 daemons in 500 ms.

The first plan was to announce large objects and let peers pull them. Counting on paper suggested that the announcements alone, six
rounds on five links, would use up what was left. So a tree was built first, and the other two were measured against it.

## Options

`go test ./internal/core/replica -run '^$' -bench RemovalTraffic -benchtime 1x`, at commit 40e089d with each patch from
`experiments/sync/` applied. It runs replicas in simulated time: 4 sites of 30 devices in a log with 140 vouchers, each device linked to its
gateway and up to four neighbours. Five admins vote a second apart, and then the seal is imported at another site's gateway.
Bytes are the replica's payloads, with no headers and no group secret.

| option | bytes for each device | messages | hops from seal to last device |
|---|---|---|---|
| push on every link (`push-everywhere.patch`) | 34,318 | 33.3 | 2 |
| announce on every link, pull from one (`announce-and-pull.patch`) | 13,797 | 39.5 | 6 |
| **push down a tree of vouchers, repair by digest** | **9,377** | **10.8** | **2** |

Announce-and-pull misses the budget before any header is counted, and turns each hop into three.

On 150 real daemons with 140 vouchers, the tree came to 10,289 bytes for each of three removals, with the secret and receipts.

## What the tree costs

A device hears of entries from one voucher, so a gateway that withholds them delays its site until a digest on another link
notices: up to 10 s. Two things keep that from growing. Orders never use the tree. And a device that had to pull announces on all
its links, so the rest of the site follows at the speed of announce-and-pull, with 100 ms of grace at each hop. The grace is there so that an
announcement which merely overtakes the gateway's push does not fetch a second seal.

Vouchers push to each other on every link, and so receive several copies. They have no byte budget for a removal, and it keeps the wide-area
part of the path at one message for each hop.

## Bursts

In the lab's burst of 100 removals at 1,000 daemons, every single vote woke every device and made it write to disk, and admins' commands slowed to a second.
A voucher now batches what it pushes to its site once it has pushed 16 times in a row. Batching between vouchers too would save more, but
that is where signatures from different desks meet, so it would add to the cut-off time. In simulated time, 200 votes in 2 s reach a device in 25 messages.

## Digests that never agree

Two honest devices can differ for good: one holds an order signed by retired admins, or has a candidate that is over the other's quota.
Exchanging summaries every 10 s would break the idle budget, so a link remembers the pair of digests that it last tried to
settle and stays silent about that pair for 5 minutes. A complete order is named by the keys that it bars and not by its signatures, so devices
that hold different quorums for one removal agree.

## A mistake

To keep the fifth vote's entry from racing its own order, the first version held back *all* link messages for 60 ms at the device that
imported the order. Two fault tests failed at once. One showed the harm: a neighbour that woke from sleep in that window had to
wait for the order too. Now only that one push is held, and any later push releases it.
