# The record of a removal

**Problem.** An auditor needs to see that a stolen phone was cut off, when, and on whose word. `receipts --json` was a list of names from one daemon.
It also went from complete to incomplete as soon as a spare was enrolled and left in a cupboard.

## Who owes a receipt

| option | outcome |
|---|---|
| The members now | The spare is missing for ever. |
| The members at the removal, kept in each roster | It changes the roster's hash, so it needs a new format and helps no older log. |
| Replay the log up to the removal | Exact, but only vouchers can, and the record would hold all 25,000 entries. |
| **The members now, less those that entries since the removal have added** | Chosen. Those entries are proved by the hash chain from the head. A device that they add can't have a tunnel without holding the removal. |

The cost is that the file grows with the time since the removal, and that after 1,024 entries only a voucher can make it. If a race ever logged one addition twice,
on both sides of the removal, that device would be listed as added afterwards.

## Words that can't be altered

The auditor reads the words and not the base64, so the words must be covered. Having the gatherer sign them would make them only as good as the gatherer.
So `verify` writes them again from the proof, and compares bytes. That freezes the wording for each version of the record, which is why it uses none
of the helpers that describe changes elsewhere, nor Go's `%q`, whose output follows the Unicode tables.

The gatherer signs the proof too. Without that, anyone could drop a receipt or a report, rewrite the words to match, and pass.

## The last packet

The gate notes the time once for each run of like packets in a batch, under the sender's key and, for a phone behind a gateway, the phone's. The
session's own counters would not do: they count both directions, and go when an idle session is dropped.

The times are stored with the next write after the order, not before it, so no receipt and no cut-off waits for them. A device that restarted before
the removal says when it started, since "no packet" would otherwise claim more than it knows. The first release can't decode a receipt with times,
so they are signed only in a log of format 2.

A record of 9,800 devices, with every receipt, is 5.3 MB and verified in 1.3 s on an overloaded machine.
