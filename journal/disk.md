# Keeping the disk off a removal's path

## The problem

A vote must be on disk before it leaves, and "saved" must mean synced. But a device must bar a key at once, even while an earlier sync is
stuck on a slow SD card, and even if the disk is full. A core that calls the disk and waits can't do both.

## The choice

| option | |
|---|---|
| sync inside each event, as most replicated logs do | an order waits behind any sync in progress, and a full disk needs an error path through every rule |
| a second, unlocked path for orders alone | two owners of who is barred, and the simulator would run only one |
| **the core emits batches and is told later that they are durable** | chosen |

Only the last was built. Reads see queued batches, so the core never knows the difference. Promises wait in one queue until their batch is
synced. A full disk is just a sync that has not finished yet: the store retries twice a second, bars hold in memory, and nothing is reported
saved. The simulator models a power cut by dropping the queue.

The evidence that it matters came later. Among 9,800 daemons, the median device barred a key 62 ms after the deciding signature, and had it on disk at 198 ms.
The last had it on disk at 671 ms, which alone would have missed the 500 ms target.

## Damage

bbolt takes an empty file for a new database, checks only its two meta pages, and panics on some others. Each would turn damage into a fresh
install or a crash. So a database gets its name only once it is whole, an empty one is refused, every record has a checksum, and a panic
becomes the refusal `damaged`.

A damaged database stops the daemon, and a missing one doesn't. I considered moving a damaged one aside automatically, since a clinic may have
nobody to do it. But a sole voucher holds the only copy of the log, and a device may hold the only copy of a saved entry. A person should decide
before either is given up.
