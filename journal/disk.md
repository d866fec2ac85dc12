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

## Every write step

Random power cuts found nothing, but a step lasts microseconds. To stop at each one in turn:

| option | verdict |
|---|---|
| a hook in the store | ships test code, and sees only the steps that its author thought of, none of them bbolt's |
| `strace` with fault injection | counts for each thread, and Go moves work between threads |
| **a seccomp filter whose notifications the lab answers** | chosen, and the only one built: the program is unchanged, and a step can be held |

Holding matters. The daemon's other threads run on for 200 ms, so a vote or a "saved" that did not wait for the disk gets out, and the
check after the cut sees it. A kill cannot tear one write, so a page that is half written is left to the tests of damage.

The daemon survived every step. `init` did not: from its eighth step it left an identity with no log, which it then refused to redo.
Putting genesis in the identity would have mended that, and turned a sole voucher's lost database into a fresh install. So both files
are made aside, and moved in.

## A read that waited for a write

One sweep in a loaded run hung on `status`, at a daemon held at a write. I had taken bbolt's readers never to wait for its writer. They do: it holds the
lock that every read needs while it writes a meta page. The core reads under its own lock, so a disk that hung at that one call stopped everything,
removals too. `TestADiskThatHangsAtAnyStepDelaysNoRemoval` holds each step in turn and sends a removal, and failed at that one.

| option | verdict |
|---|---|
| keep all that the core reads in memory | it reads the index of changes and old hashes, which grow with the log |
| hold a read open across each commit, in bbolt's own map | a commit that must enlarge the map waits for that read for ever |
| **the same, in a map of 16 GiB from the start** | chosen, and the only one built. Address space costs nothing |

Windows would make the file as long as the map, so it keeps the old behaviour, as does a database past 2 GiB. A read of a page that has left the
kernel's cache still waits for the disk.

## A restored backup

The runbook called an old copy of the state directory safe, since a device waits for news when it starts. With the uplink down no news comes, and after 5 s the copy's
lease was still good: an archive served a thief that it had barred. Nothing inside the files can tell, so the answer has to be something that a copy loses.

| option | misses | false alarms |
|---|---|---|
| no stored lease ever counts | nothing | every restart in a cut-off clinic stops care |
| the database's own inode and time of birth | any restore in place: `cp` over the file, `rsync --inplace` | none |
| the time of the last change to its inode, against that of its last commit | little | a power cut in mid-commit, `chown`, relabelling |
| **the inode and time of birth of an empty file that is replaced when membership changes** | a restore in place that forgets no change | none |

Only the last was built. The others fell on paper. It costs two more syncs, of the directory, in each commit that holds a new head or order, and none on the path that closes the gate.
The inode alone is not enough, as ext4 hands a freed one to the next file. The new stamp is synced before the commit that names it and the old one removed after,
so a power cut at any step leaves the lease standing. The lease package knows nothing of this: the daemon drops the stored record.

At first I did not sync the removal of an old stamp, thinking a stray one harmless. But it vouches for the old database. The sweep that cuts the power at every write step found it by never ending:
each cut brought old stamps back, and each was one more step, until 817 had piled up. The removal is now synced, and a start that finds two stamps replaces both.

## Going back a release

The test that an old device skips no entry used a relabelled entry and one build. Running a second build beside the first found four more things.

- One admin's proposal in the later format, on a device's disk, stopped the older release as "damaged".
- So did any record of a later version that had a new field, because the strict decoder ran before the version was read. The advice
  that followed was to move the database aside.
- An old device that was off during a removal, and for 32 entries after, never barred the key. Older removals come in a checkpoint,
  which it cannot read. The test passed twice before it showed this, since other old devices, and then the thief, still held the order.
- An old gateway kept telling its laptops to wait, so they were slow to learn that they needed an upgrade.
