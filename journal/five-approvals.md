# Any five approvals land a change

## The problem

On real daemons, five admins approved a change six times each and it stayed at 1 of 5. One of them had signed a removal at a desk with no
connection. Its tool put that removal into every term that it opened, so the other four could not sign those, and it could not sign theirs.

Four more faults had the same root, which was that the planner asked "what does my owner want?" and never "what is stuck, and why?".

- `remove p`, from an admin who had signed `remove p q`, printed an id that no other desk knew.
- A change that five had rejected came back with its proposer's next command.
- `reject` called a waiting removal logged.
- After 100 rejections among 300 waiting changes, a signature on a removal took 9.5 s, against 0.08.

## How I judged

`TestAnyFiveApprovalsLandAChange` has nine admins propose, approve and reject at desks that are seldom in touch. Then five of them, drawn at random,
approve one id that some command printed. They decide nothing else, except a change that one of the five has signed, which may be saved where they cannot see.
It fails if four rounds are not enough. The older `TestRandomHistories` has the survivors approve everything, which is why it had missed all this.

## Patch the planner, or rewrite it

Both had the same small fixes to the rules and to `pending`. The test was a first draft, and the rows are comparable only with each other.

| planner | stuck, of 300 | stuck in `TestRandomHistories`, of 400 |
|---|---|---|
| the one before ecb22e4 | 11 | 0 |
| rank the lines once for each vote, and open a term only for a wanted change that is stuck (kept) | 5 | 1 |

The second column nearly decided it for the old one. But five of its failures were the lone removal again, in shapes that each wanted another exception.
Of the new one's five, four were chains of cancellations, and one was a removal that other orders had completed. So it needed one more rule, and the old one several.

`BenchmarkEffort` counts the same commands for both. So does `BenchmarkMonth` where nobody makes a mistake. With 1% of mistakes, in one month of 600 changes:

| changes that somebody signed twice | old | new |
|---|---|---|
| prompt admins, 20% choosy | 0.3% | 1.5% |
| prompt, all choosy | 0 | 3.0% |
| slow, 20% choosy | 2.5% | 2.4% |
| slow, all choosy | 31% | 20% |

That is the price of the rules that went. A second signature needs no new decision, and the next command gives it.

In the end 1 of 2,000 seeds was stuck: a complete removal hid behind a wider one that only one of the five wanted. That is mended too. Of the others, 382 needed
one approval from each admin, 780 two, 811 three and 20 four. In the third round the five first decide on what is in the way.

## Cancellations follow their root

Those who sign a change together with its cancellation can deny neither. To have the change after all, they cancel the cancellation, and so on.
Each link was an item that an admin could approve. One who had approved both a change and its cancellation wanted every link, and the admins
added one each in turn, for ever.

| tried | result |
|---|---|
| Of a change and its cancellation, the owner's last approval holds | 8 of 400 random histories stuck. Approving all that waits took the links in turn, and left neither |
| Nobody approves a link. Each is allowed exactly if the link two before it is, so only the root is decided (kept) | none of 400, and none of 1,500 |

That went one step too far. A reseat adopts an entry as it is, and cannot cancel its cancellation, so seed 509753 at 64e4489 stalled.
An approval of a cancellation counts again for an owner who has approved a reseat.

## Which removals may be left out

The old planner left out any unsaved removal, since its order bites anyway. So one that was saved out of sight could be logged behind a later change.
Asking for denials, as for any other change, would let a lone signature keep its admin out of every quorum. The line is now at one: a removal that two
admins back keeps its place, and one that a single admin backs may lose it. No rule can have both: the lone signer cannot tell whether others have
completed its removal out of sight. `TestRandomHistories` shows it in 2 of 3,000 histories, both with a quorum of two, and none in the 400 that it runs by default.

## Rejections and the cost of a removal

Timed from the start of the deciding command until another daemon bars the device, with three admins and 300 changes waiting, on a busy machine.

| | nothing rejected | 100 rejected | that daemon's disk |
|---|---|---|---|
| at 56a1ef9 | 0.08 s | 9.5 s | |
| index who signed each change once, and not for each question | 0.06 s | 0.92 s | 5.0 MiB |
| and open no term for a rejection once four wait | 0.06 s | 0.14 s | 0.7 MiB |

I had thought that the last rule was in already, and an in-process test agreed. On daemons a complete removal was waiting behind the queue, and an exception
for such removals opened a term at each rejection. Each term holds the whole queue. The exception went, since that removal has bitten already.

The cost still grows with the queue: it is 0.02 s when nothing waits, because the tool verifies all that waits before it signs.

## A raised quorum

Adding six admins to three raises the quorum to eight, so that every old quorum meets every new one. It stayed there until somebody knew to lower it. Now the entry
that seats successors is due then too. Lowering it after retirements as well was simpler to state, but a lower quorum can complete a removal, and nobody had asked for that.
