# Who had access

## The problem

An auditor asks who could reach the records server on 3 March. The log proves what was decided, but a gate goes by what has reached it, and the log dates almost nothing:
a seal has no time, an order takes effect before any entry holds it, and neither a suspension nor a dark site is logged.

## When did an entry take effect?

| option | verdict |
|---|---|
| at the time that `log` prints, which is its last vote | a guess. A change can wait days for its seal |
| put a time in the seal, or a voucher's notes in the export | the first needs a format. The sixth release refuses an export with a new field, so the notes [later went into a lock](bugs/export-calls-a-removed-laptop-uncertain.md) |
| between its first vote and the next proposal | provable, but every change would be uncertain for all the days that it waited for admins |
| **between its last vote and the first proposal that names it as accepted, or the voucher's own note** | chosen |

The last vote is that of the quorum which this voucher holds. If another quorum was complete earlier at a site that the voucher could not hear, that falls under the note on dark sites.
An order is dated by its certificate if the voucher has that, and otherwise by its proposal. A change that a tool made only to log an order has no time, so a file leaves that device uncertain.

One clock that was a year out would have moved every later entry, since bounds pass along the chain. So where a proposal is dated before the votes on its base, neither is believed.

A note that a target may have been cut off is of little use to an auditor. So the answer goes back one lease, and names the devices that this concerns.
A date means the whole day: read as midnight, as `--expires` reads it, it would miss a vendor's two hours.

## Speed

The history has 100,000 members and 50,000 entries. These are single runs on two threads of a machine at a load of 115.

| way to reach the roster of yesterday | time |
|---|---|
| `log verify`'s audit, without signatures, on entries that only tag | 12 s |
| 1,400 entries applied as one, checked by the header's root, and split on a mismatch | 15 s, on entries that add, edit and remove |
| 200 as one, with the traces copied once in a batch | 5.4 s |
| undoing entries from the head | not built: an edit does not say what it replaced |

The wrong guess was that larger batches are better. Every batch that removed over 256 devices numbered their places otherwise, failed the check and ran twice.
Because the root is checked, a batch can cost time and never an answer. Within the lease before the question each entry is applied alone, and only the devices that it touches are judged again.

For the present, the command takes a copy of the daemon's view. An answer of 100,000 lines in the daemon would have cost a hub its memory bound, and been encoded twice.

## The test

Random histories in all six formats go through a real ledger. SYNs then pass through real gates at both ends, at random times and one millisecond either side of each change.
It found that turning the quarantine on did not make the sweep judge devices again, so that a suspended laptop was called allowed with no mark.
Two of sixteen seeded faults got past the tests, both in subnets, which the random histories seldom reached. Half of them now start with subnets and a pair.

## Toward 0.5 s and 5 s

These are whole commands on eight cores, timed in turn three times each. The host was busy in the first run. Each cell for the present is the median of three commands.

| question | 4430c399 | 2c0d26bd | target |
|---|---|---|---|
| the present, listing 101,001 devices | 1.07, 0.74, 0.95 s | **0.57, 0.52,** 0.41 s | 0.5 s |
| the same as JSON | 0.94, 0.82, 0.96 s | **0.55,** 0.38, 0.35 s | 0.5 s |
| yesterday, on a voucher | 8.7, 9.0, 6.1 s | **5.6,** 4.7, 4.4 s | 5 s |
| 170 days ago | 5.7, 6.0, 6.1 s | **7.4,** 3.9, 4.0 s | 5 s |
| yesterday, from a file | 7.4, 7.6, 6.5 s | **7.4, 5.2, 6.0 s** | 5 s |
| a whole month | 9.0, 10.7, 7.8 s | 10.1, 7.0, 7.4 s | |

So a voucher meets 5 s on a quiet host, the present is at its target, and a file misses.

**The limit.** The replay makes about 185,000 changes to a trie, one after another. At perhaps 5 µs each that is 1 s, and fetching 104 MB adds 0.6 s. A file also needs 20 core-seconds of signatures, or 2.5 s on eight cores. Those are estimates.

| change | its gain, in processor time on a loaded machine |
|---|---|
| The replay no longer looks for a removed key, a taken name or an unfit voucher in each addition. If the root then differs, the entry is applied in full. With it went some scans that found nothing, and the hashing moved to other processors | 7.4 to 4.2 s of the replay |
| Batches end at 255 removals or 1,000 entries, and not at 200 entries | 4.6 to 4.2 s, the means of three runs in turn |
| Judging, sorting and formatting in 16 shares | 0.6 to 0.16 s on the main thread for the present, and about 0.7 s for the past |
| Writing two large arrays once before 32 threads fill them | 5 s of page faults in one run, and none in most |

Every signature, parent and root is checked as before, and the roster that answers is still the one that the sealed header commits to. The replay does not notice a quorum that sealed a roster which the rules refuse, so for a file [the full audit now runs beside it](bugs/access-answers-from-a-history-that-breaks-the-rules.md).

| not built | why |
|---|---|
| Replaying while the history still arrives | It would save about 1 s, and is the next thing to try |
| Undoing entries from the head | The settings' precedents and traces cannot be undone, so no root could check the result |
| Stored rosters on vouchers | They cost every gateway disk for a rare question, and a file has none |
| Collecting garbage less often | Twice the memory, and no gain for the past |

## What an independent reading found

- A voucher that was cut off answered for the time after its last entry with no note, since only a file was thought to end. A quiet log looks the same from there, so the note now stands for both.
- `laptop.hq` at a time when the laptop was in another network gave "0 allowed", and said that it was not in the mesh. For the past, a full name now counts by its first part.
- The batch's shortcut for traces told a shared list by its last item's address. An empty list has none, so after one change with over 65,536 topics two rival rosters wrote to the same place. The draft now records that it has copied them.
- `log --follow` went on by position in another mesh's log, and the advice to repeat a command under `--wait` gave `failed` once its change was accepted.
