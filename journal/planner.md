# Turning approvals into votes

## The problem

Rules A1 to A6 say what an admin may sign. They don't say what to sign, and the goal is that each admin runs one command, knowing none
of the theory. The tool sees only some of the votes, and it can never know that a key is lost: an entry that needs the ninth admin looks
the same whether that admin is at lunch or gone.

Safety is kept apart from this. Every vote, the tool's own proposals included, passes one list of checks, so a wrong plan costs a round
and never evidence.

## When another change is waiting: a rival, or a new term?

This was the choice while A2 forbade signing a child alone. It still decides how crossing proposals are joined, and [the rest now queue](approving-once.md).

An admin proposes Y while X waits, and has no opinion on X. A2 forbids queueing behind X. And when a third admin approves both, should
they vote for what is there, or open a term that holds both at once?

`go test ./internal/core/signer -run none -bench Effort -benchtime 200x` has three admins each propose a change without looking. Then the
admins come in turn, and it counts their commands until all three changes land. The losers are patches in `experiments/planner`, against 71b6d2c.

| commands, mean (worst) | all 9, `--all` | only 5, `--all` | all 9, one id each | only 5, one id each |
|---|---|---|---|---|
| rival in the same slot; join them at once (kept) | 5.0 (5) | 5.0 (5) | 17.1 (20) | 12.3 (13) |
| always open a term, dropping X | 7.0 (9) | 5.0 (5) | 16.8 (20) | 12.3 (13) |
| vote for what is there, and open only when blocked | 6.3 (8) | 5.7 (8) | 16.4 (20) | 13.4 (14) |

Dropping X makes its backers start again, and voting first spends commands on an entry that is then superseded. The kept plan is slightly
worse only when admins approve one id at a time.

## What the first plan got wrong

`TestRandomHistories` has honest admins act at random at cut-off sites. Then all but a bare quorum lose their keys, and the rest approve
everything. The first plan was stuck for good in 6 of 400 histories, and scripted cases showed more of the same kind.

- **Waiting for denials that never come.** An admin who had backed an opener that drops X, and who now wanted X, waited for that opener
  to be saved. I had feared that opening a term with X in it would take a denial away from those who rejected X. It doesn't: a vote is not
  withdrawn by a later one. The tool now votes for the entry that passes over X, and then opens a term with everything. Either can win.
- **Two sides with the same wishes.** One removal stood in two rival entries with four votes each. Nobody lacked a change, so nobody acted.
  Now the side with no more votes than the other opens a term.
- **An undo queued behind the entry it was meant to get past**, because it was a new change.

After that, 1,500 histories all ended: 126 needed no command, 967 one from each admin, and 407 two. These figures include changes that only
one admin's record still held, which the others cannot approve until that admin has come.

## A restless admin

If everyone follows the highest term, one admin can open a term after each honest vote, and nothing is ever saved. I first gave the agent
a back-off for each proposer. That left out admins at a keyboard, whose tool keeps no such state. Now the tool ignores an opener that
brings no new change and lets no further admin sign, if its only voter has signed the earlier entry too. The per-proposer back-off is
gone, and so is a flag that forced a new term.

## A restless admin who lies

That rule stopped only an admin who repeats itself exactly. `TestAnAdminWhoKeepsOpeningTermsIsOutrun` has one of nine act after every command, and never sign twice. It varies
an opener's drops, adds bait for `approve --all`, recalls motions of its own, or copies a reseat's motion. In 86 of the first 192 cases nothing was saved in three turns of every admin.

**Ordinary changes.** No test of an opener's worth holds up, since the liar can always add something. So the tool no longer has to choose: once more than three terms
wait, it signs every candidate that it can, lowest first. The lowest then collects a quorum whatever comes after it. Doing that from the first race would leave
more entries that a reseat cannot disprove. With the threshold, `BenchmarkEffort` is unchanged.

**Reseats.** That does not work here, because a later vote rules out confirming. The tool stays with a motion if the only voter of a later one has signed it too, and
the later one has no better prospects. The liar still gets one lead for each motion that honest admins start, as does an honest admin who had missed theirs.
That is enough to starve exactly seven who must start again behind a waiting change: the liar's vote makes its own parent look provable, and denies nothing.

| tried against that | result |
|---|---|
| No lead for an admin who has signed any earlier motion, until an owner sits again | 7 of that case's 116 runs still starved, against 9 of 56 before. An owner who sits after their own agent looks like one who has waited. Taken out |
| Follow a repeated motion whenever the last one ended unproven | The others worked through the liar's backlog, one motion a round, even after it had stopped. So the parent must be a better one |
| The admins sign where the liar cannot answer | Kept as the advice. It needs no rule (`TestAdminsWhoSignApartOutlastARestlessOne`) |

Closing it in the tool would take a leader and a clock, and admins have neither.

**Too much to drop.** An opener listed every waiting entry, and can drop 8,192 changes. One admin who proposed more kept every race and every thaw from ending.
The largest entries now go unlisted, which shuts out only their voters (`TestOneAdminCannotCrowdOutAnOpener`). Ordering the changes of listed entries still costs their square.

## Bursts of removals

In a lab run, one admin removed 100 devices and four approved them one by one in no fixed order. Each approval of a removal whose
predecessor was not yet approved opened a term. Commands took up to 17 s, and one entry was accepted in 250 s. The order had been signed
at once all along, so the terms bought nothing. Now a removal that only waits behind other removals opens none. Surveying the queue
also cost its square: `BenchmarkBurstOf100` (500 commands, no disk) went from 32 s to 5.5 s once that was fixed.

## A change landed twice

An approval stayed in the record until the tool saw the change accepted. If it was accepted while the key was away, and the device's
snapshot no longer reached back that far, `approve --all` offered it again. I had let an explicit approval override "fate unknown". Both a
runbook test and the simulator caught it. Nothing is signed on an unknown fate now, except a removal, which does no harm twice.

## A4 was too weak across a change of admins

A4 lets an opener drop a change if n − k + 1 of its voters deny it. That proves nothing about an entry that other admins judged.

Admins a, b and c have k = 2. An entry that adds d is accepted, and makes k = 3 of 4. Meanwhile a and b have saved X in a rival opener,
which only b knows. Now c and d are n − k + 1 = 2 deniers, and with a's vote the drop is saved, although X was saved and nobody lied.

So an admin who voted for an entry accepts denials of it only from the admins who judged it. The others can still drop it, since under
A5 a new quorum with none of X's voters shows that X had no old quorum. `TestLaterAdminsCannotDenyAnEarlierQuorum` fails without this.
