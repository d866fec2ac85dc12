# A lane for orders

## The problem

The gate closed only under the replica's lock, and peers were charged by the size of their messages. So whoever found a message that was cheap
to send and costly to judge could keep a removed device connected. Three were found at 044c252, each of which outlasted a 90 s watch:

| message | its cost |
|---|---|
| 2.8 MB of copies of one old header, from anybody | each copy decoded that entry's body, which enrolled 9,800 devices |
| a 5-byte summary, 200 times a second | each decoded the newest 32 entries |
| votes on entries that don't exist | 32 reads each |

An import was decoded under the same lock, and held whole: 1,000 MiB of junk delayed an order by 8.5 s, and 300 MiB killed a daemon that was limited to 512.

## Options

| option | verdict |
|---|---|
| mend the three | the first two are mended, since honest peers pay for them too. But a fourth would bring the fault back |
| count reads and signatures in the core, and charge by that | pure, and blind to any cost that nobody thought to count. Not built |
| charge measured wall time | on a starved machine it charges honest peers for the wait for a processor. Not built |
| **charge the thread's measured processor time, and bound one message's waste** | built. It keeps the log moving, but an order would still wait up to the bound |
| **verify complete orders beside the replica** | built. It needs only the admins, which are an immutable value |

[An earlier decision](disk.md) refused a second path for orders, because there would be two owners of who is barred. That is answered by
making the lane's bars provisional in one direction only. They lie over the replica's view until the replica has obeyed them, which it must, even if the admins
have changed meanwhile. So the replica stays the owner, and the lane is only early.

A lane that knows nothing of the ledger would check five signatures at the deciding moment, where the replica checked one. The two therefore share a
small memory of good signatures on orders. My first thought was to use the lane only when the replica is busy. That keeps the old hot path, but the new one would
then run only under attack, which is the wrong time to find its faults.

`BenchmarkOrderUnderSiege` times an order from its import at a gateway to the gate of a laptop, in one process, with 9,800 members. Each row is 30 orders, on a shared machine.

| the laptop is being sent | median | worst |
|---|---|---|
| nothing | 2.8 ms | 12.2 ms |
| old headers | 2.7 ms | 10.8 ms |
| old headers with a vote, which get past the cheap check | 2.4 ms | 3.8 ms |
| votes on unknown entries | 2.3 ms | 5.1 ms |
| tiny summaries | 2.2 ms | 3.5 ms |

Signatures that are short of a quorum still need the replica, and so does a device that has yet to hear of new admins.

## Imports

A file is now cut into pieces at the level of CBOR, so the splitter knows no object but the checkpoint. Old entries are the awkward part: a file has them
oldest first, and a ledger can verify them only newest first. Holding them costs the memory that was to be saved. Taking them oldest first would
need a second range of held entries in the stored state. They wait in a temporary file instead, and must chain to each other on the way in, so junk is still refused at once.

The price is that a large file which is cut short is no longer refused whole. All that was taken from it has been verified, and it may hold an order.

## Bars on a full disk

The database synced an order up to 3 s late [in a burst](bursts.md), and never on a full disk. Syncing it at once is what made bursts slow, since bbolt writes
about 100 KB and syncs twice. A ballast file that is deleted when the disk fills gives its room to whichever program filled it. So barred keys have a
file of their own, written whole when it is made and then overwritten in place: 40 bytes and one `fdatasync` for each.

It is a ring, so nothing has to tell it what the database has synced. It holds keys and not orders, which are 15 times the size: a device that restarts with
only the key keeps its gate shut, and gets the order again from the first peer that it meets.

I first synced it at once, expecting so small a write to be free. Among 1,000 daemons on one machine it was not. Each row is one run of four removals at 14d4efe, on an idle machine whose floor was 25 to 30 ms.

| the key is | median cut-off |
|---|---|
| written and synced at once | 126 ms |
| written, and never synced | 47 ms |
| not written | 43 ms |

The syncs of the first devices slow the last, since they share a disk and its processors. So I put the sync off for the 60 ms in which an order spreads, and that was a mistake.
On separate machines the wait buys nothing, and a power cut 10 ms after `barred` made a removed phone a member again. The sync now starts at once, and a benchmark on one shared disk pays for it.
