# The shape of an entry, and of the ledger

## Every authority entry gets its own seal

The first draft of the protocol had vouchers stop at an entry that changes the vouchers, and seal any other through its descendants. But a device that is far
behind verifies each change of admins "with its votes and seal", and a thaw or a change of L might have none of its own. It would then need a
Merkle proof into a later entry that it cannot trust yet. So any authority entry is a target, and the vouchers start afresh after it. To the
seal rules that is only a change of vouchers to the same ones. The cost is one more round of sealing when such an entry has children waiting.

The admins and vouchers are committed apart from the roster, as the mandate, so a step of a catch-up needs neither a body nor any member.

## Evidence from headers alone

"Signed something that does not extend a change of admins" seemed to need a proof of non-ancestry. Instead each header names the entry that
installed its judges. A vote on a later slot whose judges are different and no newer is the offence, and two headers show it. Reseats are
exempt, because they need not wait for that entry to be accepted.

## Proving ancestry

| option | |
|---|---|
| Send the hashes of all skipped entries | 32 bytes each: 1.6 MB from 50,000 behind, before the device may do anything. Kept only for files, whose reader's head is unknown |
| A Merkle proof, computed from the stored hashes on demand | Built first. I guessed 10 ms a request. A catch-up took 86 ms from 5,000 behind and 188 ms from 50,000, and all the difference was the server hashing its whole log for each of four pieces |
| Also store the roots of subtrees above 64 entries | Kept. 106 ms and 84 ms in one run on a busy machine, so no slower from further behind |

Every device fetches the skipped hashes afterwards, so that any one address is enough for a device that returns.

## Whether a change has landed

An opener must not carry a change twice, and most devices do not hold the whole log. Each change therefore names the position at which it was
made, and the ledger answers landed, absent or unknown. A device that holds an old saved entry fetches history back to that position before it
offers the entry to anyone. Otherwise all 9,800 would fetch it.

My first snapshot for the admin's tool held no history unless something waited. The tool then could not tell that a change which it had approved
had landed, and offered it again: 18 of the simulator's first 300 seeds logged a change twice. Snapshots now hold the last 64 entries, and the
tool signs nothing whose fate is unknown.

## Orders

An order's signatures are on the hash of its sorted keys, which is also a field of the header. So a vote's order signature can be checked
without the body, and votes and bare orders add to one count for each key. A repeat is refused before any signature is checked: 1 µs, against
174 µs for a new order with five signatures at 9,800 members. I first recounted the complete orders whenever asked, which took 6 of 7 s in a
burst of 1,000 removals.

## A decoder that could be made to allocate 2 GiB

Strict CBOR is not enough. An empty map is one byte and decodes to a struct of hundreds, and the library allocates an array before it reads the
elements. A 3 MiB message of empty records took 2,032 MiB before it was refused. Large input is now measured against its Go type first.
