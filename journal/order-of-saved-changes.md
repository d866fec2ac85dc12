# Keeping saved changes in order

## The problem

A saved change must never be reordered. At 044c252 honest admins reordered them in three ways, and a liar could use the rule that was meant to stop it.

| how we knew | what happened |
|---|---|
| Two of three admins save a change at a laptop that is offline. The third proposes another, and one of the two helps | The opener held both in the order of two hashes. The older one landed last in 53 of 96 trials, and in 17 of 48 when that admin had been told "saved" |
| Simulator seed 90037592 | A chain was saved with x before y. So was an opener that had guessed y before x. The next opener knew of the second only, and followed it |
| One removal, saved at two desks under two ids | It was logged twice |
| One admin who lists entries and shows them late | It held off five, six or seven honest admins for good |

## What changed

**The record remembers.** An admin who had been told "saved" kept only its own vote, so at the next desk the entry looked like any other candidate.
The record now keeps the votes on every saved entry above the accepted head, and each command offers them to its desk. Any quorum includes a voter of
each saved entry. The voters of a chain that was built on a saved parent all saw that parent saved, so one of them is in every later quorum.

**Saved changes come first, as they were first saved.** Before, a saved entry ordered only its own changes, and a saved opener's guess outranked an unsaved chain.
Now the lowest slot in which a change is known to be saved places it. Seed 90037592 needs both this and the record.

**Other rivals go by the time of their proposal.** A change that was saved before another was proposed was also proposed before it. So with clocks that are
right, ordering by `Made` is right whichever rival was saved. Voters check only the order that the entries force. They take any way of settling a tie, so a wrong
clock costs nothing else, and an opener that 044c252 drafted is still signed.

**A removal that removes nothing new is left out,** even if it was saved, and the rules refuse to sign one.

## An old approval in a new opener

Seed 952161 at 16bec2c broke `in-order` with nine honest admins and right clocks. A change x lost its slot, and was then proposed again and saved at a cut-off device. Later, y was proposed elsewhere.
The first proposer of x still had its approval, and held no entry with x. Its opener carried y and added x behind it, as any change that is not carried. The next opener listed both that one and the entry that
had saved x, without knowing that it had. The order inside a listed entry outranks the clock, so y landed first.

Ordering by `Made` is right only if every opener does it for every change that may be in some entry. The planner knew that of old approvals when it queued them, and not when it put them into an opener.

| option | |
|---|---|
| List the entry that lost | On paper. Neither the device nor the record holds it any more |
| Keep an old approval out of an opener that carries newer changes | On paper. It would land in a later entry, for a second round of signatures, and wait for as long as the newer change is stuck |
| Ignore the order inside a listed opener | On paper. That opener may itself be saved out of sight, and in format 1 it is the only order that there is |
| Put it ahead of the first unsaved carried change that was made later | Kept. The seed passes at its own commit with only this change |

A change that was made in the same command still goes last, so a slow clock cannot move it ahead. Voters accept the new order only for an older change, and never ahead of one that they know to be saved.
That gives a liar nothing, since it could always have put its change into a rival entry and listed that. By its rules, a tool of an earlier release refuses such an opener, and can open a term that lists it. I did not run that mix.
`TestAnOldApprovalGoesAheadOfANewerCarriedChange` plays the case, and `TestOnlyAnOlderChangeGoesAheadOfACarriedOne` holds the bounds.

## After a double signature

Two saved entries then share a slot, and a thaw ordered them by their hashes. They now go by the newest change in each chain. The first attempt ranked them as the proposer
had, like unsaved rivals. That ranking did not reproduce itself, so in one of 2,000 simulator runs the admins refused even their own thaws as out of order, for good. The order must follow from the entries alone.

## The case that cannot be solved

Four admins signed X, four signed its rival Y, and the ninth is away. Each of the eight saw only the votes of their own side.

1. In one world the ninth completed X on Monday, at a laptop that is now shut. Y was proposed on Tuesday.
2. In the other, the ninth completed Y on Monday, and X was proposed on Tuesday.

The eight hold the same signatures in both, and five of them must be able to go on. Whichever change they put first, one world has a saved change landing after
a later one. Only a clock tells the worlds apart, and a clock may be wrong. If the two were proposed at about the same time, not even a clock says which was saved.
Waiting for the ninth would make the quorum nine. Agreeing in one round with any admin as proposer takes 7 of 9, as in Fast Paxos, and the quorum is 5.

So the opener's order of two rivals is a guess, and the vouchers may yet seal the saved rival beneath it. Both changes land. Neither proposer had seen the other's
accepted, so they are concurrent, and [concurrent changes give the same access in either order](../docs/guides/admins.md#changes-that-wait-together).

The simulator keeps `in-order`, which now also looks inside an entry when the clocks are right. Beside it, `same-either-way` applies every saved chain in its own order and in the
log's, double-signers included, and compares the access. In 2,500 runs the two orders differed 332 times. The access differed 3 times, each where two changes together
would have left no admin or voucher, so that the first wins.

| option, on paper | |
|---|---|
| One fixed order of all changes, by a logical clock, that every chain must respect | The order check would need no lists at all. But the loser of a race could not follow the winner until that was sealed, which stops a desk that is offline, and chains from 044c252 respect no such order |
| Build on a saved entry only once it is sealed, if a rival opener may be saved | It stops the second order from being saved, and it also stops every race while the vouchers are down |
| The rival with more votes first | A saved entry may show one vote, and a later, unsaved one four |

## A saved change that a quorum rejects

The rule that this section keeps has since been [replaced](passing-a-rejected-change.md), and its last excuse taken out of the simulator.

Two seeds broke `in-order`. In both, a quorum rejected a change that was completed at a cut-off device, and one of its signers, who had not rejected it, helped to pass it.

**A wrong guess.** We took both for the limit below, and listed the check as too strict. Printing what each tool knew at each command showed two bugs instead:
[an admin rejected what it had seen saved](bugs/admin-rejects-a-change-that-it-saw-saved.md), and [a record carried a withdrawn vote into a quorum](bugs/record-carries-a-withdrawn-vote-into-a-quorum.md). Each fix mends one seed, and the check is unchanged.

The limit is real all the same. Admins 1 and 2 sign X. Admins 2 to 6 then reject it, 6 to 9 are lost, and 1 to 5 approve Y.

1. In one world, 7 to 9 completed X at a laptop that is now shut.
2. In the other, they never saw X.

The five hold the same signatures in both. They must land Y alone, which overtakes X in the first world. Or they land X, which in the second has one backer and a quorum against it. Or the log stops for good, with a quorum present.

| way round, on paper | why not |
|---|---|
| Admin 1 refuses until its owner rejects X too | The check would then always pass. But the owner has no other way on, so the log ends in the same order after one more command |
| Keep X's place, and undo it in the same entry | That lands X in the second world, and not every change can be undone. Cancelling and undoing [caused 22 bugs](approvals.md#holding-approvals) |
| Vote only for decided changes | It closes the case, and is [option B](approvals.md#what-is-impossible): nine commands for every change in place of five |

So `in-order` stays stricter than rule A4. Of the next 48,000 landing runs, nine logged a change late and were excused, because its signers among those who went ahead had taken it back.
One more, seed 4000436983, is the history above and breaks the check. The check was kept as it is, since two of the three seeds that broke it had a bug behind them.

### A second attempt

An independent tester (a model) showed that history on daemons, and ten of 52,754 fresh runs failed.

| seeds | cause |
|---|---|
| 7112996 | [New admins denied a removal that the old ones had saved](bugs/new-admins-pass-a-saved-removal.md) |
| 7116260 | [An opener carried the wrong one of two proposals](bugs/opener-carries-the-later-proposal-of-a-removal.md) |
| 7128126 | [An export was refused for a harmless gap](bugs/tool-cannot-read-an-export-after-a-retirement.md) |
| 23007127990 | The check was wrong. One step accepted a quorum of one and completed an order under it, and `in-time` judged the order before it had heard of that quorum |
| 7109444, 1007122504, 1007122876, 1007123832 | [A voter passed a change that it still backed](bugs/voter-passes-a-saved-change-that-it-backs.md). We read only part of these traces. Each passes with the rule below |
| 2007111280, 9007127467 | Not traced. Earlier fixes had already changed their runs |

We then built four rules, and gave each the 1,500 landing seeds from 4000500000.

| a rejected change is passed | stalled | took 3 or 4 commands | verdict |
|---|---|---|---|
| by anyone, as before | 0 | 2 | It reorders |
| only on n−k+1 denials | 204 | 1 | It keeps the order. But in one run in seven the quorum that is present cannot go on without making a change that it has rejected. With a bare quorum, one typo does that |
| not by a backer, while its known voters and the silent admins are a quorum | 0 | 7 | Seeds 7109444 and 1007122504 still fail. A rejecter's own vote can be out of sight |
| never by a backer | 0 | 10 | The seeds pass. But every outvoted proposer must reject its own change before it can vote again |
| **not by a backer, unless n−k+1 rejections show that their admins had not voted** | 0 | 21 | Kept. Each rejection already names the slot of its admin's last vote |

In the last row an outvoted admin rejects as soon as the tool shows the change, and in the two before only after a refusal.

The earlier table turned such a rule down, since the backer can reject the change too, and the log then ends in the same order. That is still so, and the fault is still open there.
What has changed is the default. The tool waits, and names the admins who may hold the change. It is passed only when each of its voters who goes ahead has taken its vote back.

Option B gives up five commands for every uncontested change. We tried its nearest small form: the proposer still drafts an entry, and nobody else votes until its changes are decided.
Both rules got the 3,000 landing seeds from 4000500000, with no excuse for a withdrawal except a removal's.

| rule | `in-order` broke | `never-lost` broke | stalled | stored seeds that failed |
|---|---|---|---|---|
| the kept one | 2 | 1 | 0 | 1 |
| votes only for decided changes | 1 | 0 | 0 | 7, of which 6 never recovered |

So it still reorders, and it was dropped. We did not trace those failures. The whole of B needs proposals that travel outside entries, and was not built.

The kept rule has a second gap. An admin who rejected the change unsigned can relent at the dark site, and save it there. The backers still hold the rejection, and go ahead.
Only a denial binds its admin for good, and waiting for denials is the second row.

### The simulator's excuses

We took out each excuse that a rejection gave, and ran 3,000 landing seeds and 2,046 storms with rejections.

| excuse | without it | verdict |
|---|---|---|
| `in-order`, inside one entry | No run failed | Taken back |
| `never-lost`, where the only disk is gone | None of those failed, but seed 4009531741 did later | Kept. A device that had just been removed saved the change, and the admin who completed it stayed away. The one voter who went ahead rejected it. Those are the two worlds above again |
| `in-order`, for a removal that any one voter had rejected | No run failed, once a quorum's rejection counted instead | Narrowed to that |
| `in-order`, for a change whose voters in the passing quorum had all rejected it | 13 runs need this one or the last | Kept. The two worlds above look alike to those voters, and the only rule that does without it stalled one run in seven |

### The last sweep

These seeds failed at 0a06a1e5. No check was changed for them. [They were traced later](passing-a-rejected-change.md#the-old-seeds).

| seeds | check | what the trace shows |
|---|---|---|
| 4508262933 | `never-lost` | [All the voters of a passed change had retired](bugs/passed-change-is-lost-once-its-voters-retire.md) |
| 1008217004 | `in-order` | Two of its voters passed a saved change, and it was saved again behind a later one. The log has the order in which they were first saved, and so not that of the second chain |
| 8245254 | `in-order` | Three admins proposed one removal apart. An opener carried another of those proposals than the one that was then saved, and put it behind a later change |
| 8239167 | `recovers` | A sole admin reseated to two devices, of which one had lost its disk. They sealed neither that reseat nor a second. The cause was not traced |
| 4508202423, 4508209853, 4508363284 | `lands` | A removed device saved a change with a vote that had been taken back. The admin who completed it stayed away, so these are the two worlds above |
| 4508234211, 4508307722 | `lands` | [The advice ignores a vote at a removed device](bugs/advice-ignores-a-vote-at-a-removed-device.md) |
| 4508313017 | `lands` | Nine changes were in the way, and `pending` names eight. It advised deciding those, but the simulated admins kept trying to pass them |
| 4508256461 | `lands` | It lands after five commands from each admin, and four are allowed |
| 8259208 | `recovers` | Three admins and two lying vouchers. No new change lands, though no entry waits. Found at 3e247bca, and not traced |

## An admin who hides what it lists

Its opener lists a chain that has two changes the other way round, and it shows that chain when one more vote would do. The rest then refuse the opener.
`TestAnAdminWhoHidesWhatItListsIsOutrun` gives five to eight honest admins four turns each, against that trick and three others.

| planner | stuck |
|---|---|
| 044c252 | 48 of 144 cases. It has no withdrawals, so three tricks |
| Sign everything on the way up, and open a term unless some opener's lists are all held | 2 of 192 |
| The same, with a lead (kept) | 0 of 480, after 13 commands at most |

Refusing an opener whose lists are not held was the obvious rule. But an honest admin may hold a vote on an entry that no device keeps, and then only that admin can
draft an opener which it may sign. So such openers are still signed, and only not counted on.

That was not enough. The liar offered each admin an opener that left out the next admin's votes, and signing it kept that admin from signing an honest one.
Once terms have piled up, each admin now picks a **lead**: the opener that the most admins can still sign, among those whose lists it holds. It signs nothing
that would bar it from the best line. An opener that lists everything can be signed by all, and nothing that the liar shows later changes that. One that shuts out a single
admin still reaches a quorum with the liar's own vote, and if the liar takes that back it counts as shut out too. If the best line shuts out two, the admin opens a term.
This is an argument and a test, not a proof: admins have no leader and no timeouts, and a liar who also controls what each desk hears can delay them.
