# An approval is given once

## The problem

A change stood at 3 of 5. Another admin proposed something unrelated, a third ran `approve --all`, and the first fell to 1 of 5. The old rule A2 let an admin sign a child
only after its parent, so a proposer who had no opinion on what waited had to make a rival of it. Joining two rivals takes a new term, and new signatures from everyone.
With admins who answer after a day, that was every day. And a change that four admins had signed and then rejected blocked the next, since those four can never deny it.

## Relaxing the rules

Two things had to go. An admin may sign a child without its parent (A2). And having done so it may still sign the parent (A1), or proposing would cost the queue a voter.

I tried both in the model checker that the [counterexamples](../docs/reference/testing.md#weakened-products) came from, after adding denials to it, and the
stronger promise that k votes on an entry are as good as saved.

| variant | result |
|---|---|
| Go back only to an ancestor of all one's higher votes, in the same term (kept) | Holds: 4.4 million states with denials, 8.4 million with two changes of admins, 0.5 million with a double-signer, 1.2 million with reseats of the first design, and 150,000 walks with five and nine admins |
| Go back to any unused slot of the term | Frames an honest admin: a vote on a branch with the old admins, and then one below it after a change of admins |
| Keep the exception that an opener may omit what descends from a loser | Loses a change. Such a child can now have a quorum, so the exception is gone |

Today's reseat rules are not in that model. `TestNoReseatIsSavedBesideARival` and the simulator play them with the new A1 and A2.

## When to pass a change over

Y has its five approvals and waits behind X. If X is only slow, passing it costs every signature in the queue. If X is abandoned, waiting costs for ever. No tool can tell which.
An entry commits to the membership after it, so Y's signatures cannot be reused without X, and signing both ways at once would rule out going back to X.

So the tool waits until somebody has said something: X is rejected, or Y is approved a second time, or an agent sees that a quorum has signed behind X and not for it.
A time limit was the other choice. It would have needed a number that is too long for an urgent change and too short for a slow one.

**Cancelling.** Those who signed X cannot deny it, however much they regret it, because a fifth admin may have completed it unseen. Treating a withdrawal as a denial would lose or
reorder that change. So the opener carries X and cancels it, by a quorum's signatures and in their prompt. The older undo would not do: it burns an added device's key, and the commonest
regret is a typing mistake in an addition. A tool signs a cancellation unasked only if all the known signers of X have rejected it, or a quorum has, and its own owner does not want X.
The price is that a change which was completed out of sight is cancelled, if the only signers whom the others meet have all rejected it.

A cancellation can itself be regretted, and so cancelled. Writing that showed a hole: one admin could offer X, its cancellation and the cancellation of that, and tools took X for
undone and signed. `TestACancelledCancellationSmugglesNothingIn` failed before the fix. The simulator's cheats draft no cancellations, so only reading could have found it.

## What the simulator found

The model checker had the rules right, and missed what rested on the old A2 elsewhere. The first 110,000 seeds with the queue had 20 failures, from these causes among others.

| what had relied on every voter signing the parent | fix |
|---|---|
| A device that lacked an entry's parent took its quorum for saved. I had argued that this was harmless, since such changes land anyway. They do, but `in-order` then found the parent's changes behind them | Only for an opener, or once the log has passed the slot and the history is at hand |
| A voter's record held the parent, so its vote could always be placed. Now two admins could each hold a vote that no device would take, and neither could sign the other's opener | The record keeps the ancestors of its votes, and offers everything parents first |
| A reseat was never worse off following an entry's child. Now a weak entry can have strong rivals behind it, which only passing over it disproves | Its parent stays a candidate |

The rest were cancellations that got apart from their changes: one landed alone, one was ordered ahead of its change, and one was filtered out of a draft.

Later runs, with second thoughts among the faults, found two more that are worth remembering.

- A tool follows k votes on one entry without asking its owner, since that change will land. It counted a convict's vote on the convict's own thaw among the k.
  So an admin who had rejected a removal signed it (seed 3023006 at 1049880). `TestAConvictsVoteDecidesNothing` failed before the fix.
- A withdrawn vote that a device shed and then heard again went into one batch twice, and the receiver refused the entry's votes (seed 3066774).

## A month of changes

`go test ./internal/core/signer -run none -bench Month -benchtime 5x` makes 600 proposals, 20 a day, a quarter of them removals. Two admins never answer. The others answer each notice after a
random time, with means from 10 minutes to 3 days: the fifth fastest has 6 hours if they are *prompt*, and a day if *slow*. A *choosy* answer approves only the change in its notice.
A *mistake* is a proposal that every admin rejects on seeing it. Nobody runs an agent.

| admins | choosy | mistakes | changes that somebody signed twice | commands only to sign again, for 100 changes | median wait |
|---|---|---|---|---|---|
| prompt, at 044c252, 100 proposals | 20% | none | 83% | 223 | 2.3 h |
| slow, at 044c252, 100 proposals | 20% | none | 97% | 363 | 7.0 h |
| prompt; slow | 20% | none | 0; 0 | 0; 0 | 1.6 h; 4.3 h |
| prompt; slow | all | none | 0; 0 | 0; 0 | 6.3 h; 39 h |
| prompt; slow | 20% | 1% | 0.4%; 2.3% | 1.1; 2.0 | 1.6 h; 4.4 h |
| prompt; slow | all | 1% | 1.2%; 25% | 1.0; 2.8 | 6.5 h; 51 h |

The slow and wholly choosy rows are two months, and the others five. The target of 1% is met wherever nothing is passed over, and with mistakes only if they are rejected promptly.
A mistake costs whatever queued behind it before the second rejection.

## What the month found

Scripted tests passed with the first planner, and with 1% of mistakes the month never ended. An opener holds everything that it carries in one entry, so only an admin who has approved
all of it can sign, and every new term made another likely.

| cause | fix |
|---|---|
| The proposer of a rejected change put it back into each new term | A change with more against it than for it returns only when its owner asks |
| An admin who had approved half of the queue opened a term that dropped the rest, and the others opened theirs | Only an admin who can carry the whole queue opens a term unasked, and only once the obstacle is at the front. A hopeless entry at the end just gets a rival |
| A rule still refused an opener to an admin who had signed its child | Its own later votes are not among those that it must list |
| Admins who could not yet sign an opener went on queueing in the old term, which shut them out of the new one | They follow it once two have signed |

At 2d4cde6, which lacks the last fix and part of the second, wholly choosy admins with 1% of mistakes were still opening terms when I stopped the run after seven minutes.
