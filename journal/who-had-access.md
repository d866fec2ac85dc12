# Who had access

## The problem

An auditor asks who could reach the records server on 3 March. The log proves what was decided, but a gate goes by what has reached it, and the log dates almost nothing:
a seal has no time, an order takes effect before any entry holds it, and neither a suspension nor a dark site is logged.

## When did an entry take effect?

| option | verdict |
|---|---|
| at the time that `log` prints, which is its last vote | a guess. A change can wait days for its seal |
| put a time in the seal, or a voucher's notes in the export | the first needs a format. The sixth release refuses an export with a new field |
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

## What stands in the way of 5 s

On the loaded machine, whole commands took 11 s for yesterday, and 0.9 s to list 100,000 devices for the present. Both miss their targets. No run on a quiet machine has been made.

- The replay is serial, and takes 5 to 7 s of that. Its profile is flat: 136,000 additions, 35,000 removals and the trie's hashing. Only stored rosters, such as one for each thousand entries on a voucher, would cut it much.
- A file adds 22 core-seconds of signatures, which other processors check during the replay.
- For the present, copying the view takes 0.3 s, and judging, sorting and printing the rest. Passing over plain ASCII in `Escape` took a sixth off its processor time (0.99 to 0.81 s, three runs each in turn).

## What an independent reading found

- A voucher that was cut off answered for the time after its last entry with no note, since only a file was thought to end. A quiet log looks the same from there, so the note now stands for both.
- `laptop.hq` at a time when the laptop was in another network gave "0 allowed", and said that it was not in the mesh. For the past, a full name now counts by its first part.
- The batch's shortcut for traces told a shared list by its last item's address. An empty list has none, so after one change with over 65,536 topics two rival rosters wrote to the same place. The draft now records that it has copied them.
- `log --follow` went on by position in another mesh's log, and the advice to repeat a command under `--wait` gave `failed` once its change was accepted.
