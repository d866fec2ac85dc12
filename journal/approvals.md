# Approvals that name no position

A vote names one entry. When proposals crossed, or a change ahead was rejected, the votes were lost with their entry.
The count fell, people were asked again, and in 34 to 50% of random quarrels the tool's advice never landed a change
that a quorum wanted.

## What is impossible

No design that needs k of n approvals, with k < n, has all three of these:

- **One command each:** k commands save a change, with no agent.
- **Any quorum lands** an approved change, and decides nothing else.
- **A saved change is never overtaken,** even if nobody present knows that it is saved.

With k commands, the proposer signs before anyone agrees. Admin 1 proposes X. Admins 1 to 5 then approve Y, and hear
nothing from 6 to 9, who may have saved X or never seen it. Waiting breaks the second rule. Landing X may do so on one
approval. Landing Y alone may overtake X.

| option | commands | gives up |
|---|---|---|
| **A: approvals beside the votes** | 5 | any quorum lands |
| B: only decided changes enter entries | 9, or 5 with agents | one command each |
| C: A, and a quorum may go ahead | 5 | the order of a change saved out of sight |

A won. The order of saved changes is a promise, and so are five commands. What is left of the wait is a decision: any
quorum can approve or reject X, and the tool asks for that.

### A removal is no exception

Admins 1 to 5 remove a laptop at a dark clinic, which saves that entry. Admin 1 then proposes an admin's replacement at head office, and 6 to 9 approve it.
Head office sees one vote on the removal. It would see the same bytes if 2 to 5 had never signed. So any rule that lands the replacement on those five approvals
also lands it when the removal is saved, and logs the removal late. The replacement therefore waits until the five approve or reject the removal.

| way round, on paper | why not |
|---|---|
| Let a change of admins pass an undecided removal, which is in force anyway | It is option C for one kind of change. The access is the same, but the log is reordered |
| Log a line that keeps the removal's place | The line does nothing, and the real one still comes late |
| Vote for no removal until it is decided | It is option B: logging each removal would take nine commands |

## Holding approvals

| question | choice | why |
|---|---|---|
| In the entry's body, or beside it? | Beside it. | The proposer fixes the body before the others approve. So the log's hashes do not cover approvals. Each is signed, and a device can omit one but not invent one. |
| For how long? | While a waiting entry holds the change, then with the accepted entry. | They need no quota or expiry of their own. |
| Can a withdrawal undo a quorum? | Not once a device has held it whole. | Otherwise devices would disagree for ever on whether to vote. |
| What if the quorum is lowered? | None counts in a smaller quorum than its admin knew. | Withdrawn approvals could decide a change, with no new signature. |
| What of a rejected change? | The next opener leaves it out. | Cancelling and undoing it caused 22 of the recorded bugs. The cost: a reseat past a withdrawn change needs that change approved, or `--vouchers-destroyed`. |

## Planning the votes

Each admin joins a line that holds only decided changes, or opens a term for them. These variants lost:

- **Passing an undecided change as soon as possible.** In a month of slow admins, 50 of 60 changes lost their votes.
  Passing on a sixth approval still cost 30. Now it takes a repeated approval, an agent, or a rejection.
- **Joining any clear line.** Admins joined old lines that the others present had left for good.
- **Voting for undecided changes that the admin had approved earlier.** A voter can never deny, so that used up the
  admins who could have gone ahead. Only the approving command casts the first such vote.
- **Advising to go ahead when enough deniers had approved.** Approvers may be away. The next step is now always the
  decision, and the notes name the deniers who are missing.

## How many commands

`TestAnApprovedChangeLands` lets admins cross, reject, withdraw and stay away. Then a quorum follows the advice.
Its vouchers are ideal, and its admins do not change.

| commands from each admin present | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| histories, of 10,000 | 2,956 | 3,832 | 3,184 | 27 |

One more was stuck by an obstacle that the advice did not name, which is fixed. A third command is needed when a vote
that no device held shows up in the second turn.

The [simulator's landing runs](../docs/reference/testing.md#simulating-the-log) add real vouchers, certificates and changes of admins. The changes of admins mattered: 10 of the first 2,000 runs stalled for good,
by [two](bugs/admins-fight-over-a-seating.md) [faults](bugs/advice-offers-denials-that-cannot-count.md) that fixed admins could never show.
Now 99.8% of 185,000 runs take at most two commands each, and the most that landed took four. Three stalled.

After [two fixes to the rules](order-of-saved-changes.md#a-saved-change-that-a-quorum-rejects), at 2d1aa8de, the 48,000 seeds from 4000400000 gave this. None stalled. A thousand seeds cost 48 s of one core.
The count starts again when the admins change, and the check's limit was three commands before it was four.

| commands from each admin present | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| runs | 20,258 | 18,438 | 9,205 | 98 | 1 |

Two runs broke another check. Seed 4000436983 broke `in-order`, by the limit that the page above explains. Seed 4000430004 broke `never-lost`: two admins saved a change at a device that they had just removed,
and the run ended before either had sat at a member. Such a run now goes on, and the change lands with a signer's next command.

Two is not a bound. In the traces that took three, the first turn went on deciding what was in the way, and the second opened a term that a late decision or a hidden vote then replaced.
A command that waits and signs further rounds would help only admins who sit at their keyboards together, and `qmesh agent` does that already. It was not built.
