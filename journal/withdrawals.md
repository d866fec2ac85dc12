# Taking a signature back

## The problem

A signature on a removal order names no position and no time, which is why admins who race add to one count. So it was good for ever.
On real daemons, four signatures that all nine admins had rejected, plus one more, removed a laptop. So did lowering the quorum, and
`approve --all` after every signer had changed its mind. Tagging one device published a rejected signature against another.

Two things could not change. The order's bytes must stay, so that devices of the first release obey it. And a completed order must
stand everywhere, or two clinics disagree for good about who belongs.

## The difficulty

Those two rules collide. A device that has heard a withdrawal must not count the signature. The same device must obey when a neighbour,
which had not heard, completes the order with it. The five signatures are the same bytes in both cases.

| option | |
|---|---|
| Signatures expire | Rejected: it changes the order's bytes, and needs a clock |
| Withdrawals go in the log | Rejected: a withdrawal would need a quorum, and would be slower than the signature that it races |
| A withdrawal always wins | Rejected: a bar would have to be lifted, or the mesh would stay split |
| The completing device marks the order as complete | Rejected on paper: the first release sends no mark, and anyone can forge one, so it proves no more than the five signatures do |
| Each message carries the withdrawals that bear on it | Rejected on paper: one withdrawal may name a barred key and an unbarred one, and then it undoes the bar at the receiver |
| A quorum in one message stands, and no device holds a quorum that it has not obeyed | Kept |

The last needs no mark. If an honest device never holds five signatures without having barred the key, then five in one message always
mean that somebody has, or that somebody dishonest wants to. It also leaves the fast path alone, which judges an order by the admins' keys and nothing else.

The price is that anyone who saw five signatures can put them together, even if all five were withdrawn. Nothing can stop that while the order's bytes
stay and completed orders stand. So the admins are told when it happens.

## Votes

The first plan was to leave votes on entries alone, and have only the tools refuse. That fails across a partition: an admin who sees one vote adds
a second, and it lands on a device that holds three more, all withdrawn. Dropping withdrawn votes fails another way. Openers must list what their
voters signed, and evidence needs both votes. So a device keeps them, and sheds just one if they would make up a quorum. To the safety rules that is a lost message.

A withdrawal names the admin's last slot, and spares later votes. Without that, nobody who had rejected a change could vote to carry it and cancel it.

## What the simulator found

Its check looks at the first party ever to hold a quorum, since any other may have had it from that one.

- **The rejection published the signature.** A tool hands over whatever its record holds and the device lacks, and did so before it applied the
  owner's decision. Ten of the first 740 runs failed so. Now a rejection starts again from the device's ledger.
- **The tool could not read its device**, in one run of 15,288. A dead entry kept a withdrawn vote on the device, and lost it when the same
  objects were loaded in another order. That left only a retired admin's vote, and the tool gave up at the refusal. It now passes over such an entry.

Two more came from reading. Saying no twice moved the slot forward, and took back the votes that cancel the change, so a second rejection now signs
nothing unless it opposes a new signer. And a batch of pushes could add up four signatures from before a withdrawal and one from after, so a withdrawal flushes it.

## Beside the first release

It refuses any message with a field that it does not know. A withdrawal inside an answer would have stopped its sync for good, so withdrawals
are a message of their own, sent first. In a file they are wrapped as locks of no voucher set, which that release passes over in silence.
Disguising them as orders against made-up keys would have made old devices relay them, and old tools offer them for approval, so that was dropped.

## Reading a bundle

Words were first read in the order in which they came. In one of 20,388 simulator runs with removals and second thoughts, a device got an admin's
renewal and its later withdrawal in one message. The renewal revived a held vote and completed the removal before the next word was read.
So a ledger now reads every no in a bundle before any yes. The words of an admin whom the bundle's own entries bring in are read after those entries, and before its orders.

## The sitting that rejects

A tool hands over again whatever its record holds and the device lacks. At first `reject` held back only the admin's own vote or order, and two simulator runs showed that to be too little.
In one, the record held other admins' votes, which made a quorum with the admin's own on the device. In the other, an earlier renewal revived the admin's vote, and its order
left together with the withdrawal. A test built on that showed worse: with the renewal one signature from a quorum, rejecting the removal completed it.
Holding back each kind of object in turn would have missed the next. So the tool now signs the withdrawal first, starts again from the device's ledger, and only then resends anything.

A third run was the check's fault. The scenario had a sole admin sign anew, past its tool, against a key that it had withdrawn. One signature is then a whole order, and stands.
The check now allows that for such a signature alone, and only at a quorum of one.

## What this left

Seed 47041 at 8f1bad7 broke `still-meant`, in one of 14,135 such runs. Two votes, a quorum, left a device together while the entry's parent was unsaved.
They arrived after the parent was saved and one voter had withdrawn. The receiver cannot tell that from an entry saved elsewhere, which it must never lose, so it saved it.
I expected to fix that at the sender. It was one case of many, and [signing what was heard](signing-what-was-heard.md) ended them together.
