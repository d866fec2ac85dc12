# Passing a rejected change

## The problem

A saved change must never be reordered. At 66a9f5b0, an admin who had voted for a change could vote ahead of it once that admin had rejected it too, or once enough rejections showed that their admins had not voted. Neither shows that the change was never saved. Its votes may have made a quorum at a site that has not heard, and a rejecter may relent there.

The simulator excused such runs, so sweeps reported no failure. A review (by a model) counted the excuses: about one run in 600 logged a saved change late, and 14 of 2,076 storms with rejections did. [Earlier attempts](order-of-saved-changes.md#a-second-attempt) had found that denials alone stall one landing run in seven.

## The rule

Every quorum on an opener includes a voter of each saved change. So it is enough that no voter passes its own vote without knowing. It can know in three ways.

| way | what it shows | what it costs |
|---|---|---|
| n−k+1 denials | too few are left to have saved it | one more admin's command, among nine |
| a roll call | no member has saved it, and none will count this vote | every device must be on |
| `--never-saved` | the owner has asked the other admins | a question to people, who may be wrong |

Removals are exempt, since they are in force wherever they are logged.

## Options

The first four rows are the review's figures, on its 2,076 storms.

| option | reordered | stalled | verdict |
|---|---|---|---|
| as before | 14 | 0 | wrong |
| every opener asks for denials | 0 | 50 | a bare quorum cannot go on |
| the same, with the word | 0 | 2 | |
| only the voter's check, with the word | 0 | 0 | The core of what we kept. But it never collects denials, so a typo between two admins always needs the word, and a voter cannot even propose its correction |
| **the voter's check, and the voter's own opener asks for denials** | 0 | 0 | Kept. See the sweeps below |

### What the planner got wrong on the way

Asking for denials and giving the word are rival plans. An opener that asks for denials cannot be saved by a word, and one that does not ask cannot be signed without one. Each of these was found by a sweep or a test, and each has a test now.

| first guess | what happened | the rule now |
|---|---|---|
| A voter with no word always asks | 13 storms stalled. Each command without the word undid the round of the last command with it | Nobody asks, or waits for denials, once a voter has passed the change on its word |
| The others can see who has passed its own vote | In seed 1475 the devices had dropped that vote, which was taken back, and two admins undid each other's rounds again | An admin who took a vote back counts too, if its opener gives up asking |
| A voter asks only about its own doubts | Two voters each opened terms that the other could not sign, 30 times over | It asks about everybody's |
| Denials are useless when they take a whole quorum | Of nine, three had voted for one rejected change and three for another. No five could pass both, though six could deny each | It also asks if it can deny another change |
| A new proposal shares the opener that asks | It held up an approved change of admins | It queues behind that opener |

### The roll call

Our first idea was the one that closing uses: every device answers that it holds nothing more. That shows the past. The change could still be completed a moment later, with this admin's vote, at a device that is then cut off.

So the roll call counts only for an admin who has withdrawn, and each device must show that it holds the withdrawal. No device then counts that vote (W3). Any quorum that saves the change afterwards is made of other voters, who each need their own word. That stays true, so the vote record keeps it, and the admin's agent goes on by itself. The mark is a rejection of a made-up id, so that the last release can still read the record. It lapses if the admin signs for the change again.

A removed device cannot be asked, so no roll call counts once a device has been removed since the proposal. Nor can an admin's own computer be asked. The simulator calls the roll in mid-storm, except with old disks, lying devices or a quorum that is signed and on no device. Those are in [Limits](../docs/reference/limits.md#admins-who-race-or-lie).

The roll call is of no use to a mesh of thousands, where some device is always off. There, one more admin's approval is the usual way on. The approval page calls no roll: it needs a tap either way, and offers the word as a button.

### The word

It lasts for one command. A word that is true today can be false tomorrow, and an agent must not go on repeating it. It also takes the owner's vote back, so that it is likelier to stay true.

We had not foreseen the case in which the word would be false and the change will never come back, because only a removed or lying device saved it. The admins then approve the rejected change again, and it keeps its place. The tool says so, and the simulated admins do so.

## The old seeds

| seed | cause | fix |
|---|---|---|
| 1008217004 | two voters passed a saved change | the rule above |
| 8245254 | [a removal was held back by its own queue](bugs/carried-removal-is-held-back-by-its-own-queue.md) | it takes that queue along |
| 8259208 | [a sole admin's change was never decided](bugs/sole-admin-cannot-log-a-removal.md) | it carries that change |
| 8239167 | a reseat went to a device that had lost its disk, and nothing proved that device | It has the same history up to the reseat, and passes now that the challenge travels to the admin |
| 4508234211 | [a vote at a removed device](bugs/advice-ignores-a-vote-at-a-removed-device.md) | `pending --key` asks the rules |
| 4508313017 | [a ninth change in the way](bugs/advice-to-pass-eight-changes-ignores-a-ninth.md) | the advice |
| 4508202423, 4508209853 | only a removed device had saved a rejected change | the simulated admins now hear of it, and approve it again |
| 4508256461, 4508262933, 4508307722, 4508363284 | | They pass, but the rule has changed their histories, so they show nothing |
| 9064001835 | [an opener left out a removal that a change rested on](bugs/opener-leaves-out-a-removal-that-a-change-rests-on.md). A fresh sweep found it | no tool that voted for the removal chooses that opener |

## Sweeps

These are fresh seeds of `TestSeeds`, with no excuse for a late change except a removal's. They reached 84,591 runs of the 100,000 that we wanted. The last three rows, 52,705 runs, are of the final rules, and the others ran as the code grew. The table leaves out those of earlier drafts of the planner.

| seeds | runs | failed | words | roll calls |
|---|---|---|---|---|
| 63000000:63008000, only storms with rejections | 6,186 | 0 | 1,260 | 1,336 |
| 64000000:64002000 | 3,850 | 9064001835, above | 294 | 365 |
| 66000000:66002000 | 3,850 | 0 | 293 | 336 |
| 4565000000:4565010000, landing | 10,000 | 0 | 2,461 | 5,035 |
| 4566000000:4566004000, landing | 4,000 | 2 | 940 | 2,130 |
| 4010000000:4010004000, landing in format 4 | 4,000 | 1 | 924 | 1,891 |
| 4570000000:4570004000, landing | 4,000 | 0 | 1,012 | 2,109 |
| 4571000000:4571036000, landing | 36,000 | [one, still open](bugs/newcomer-holds-other-votes-on-an-entry-that-lost.md) | 9,324 | 18,040 |
| 68000000:68006600 | 12,705 | 0 | 1,067 | 1,198 |

In the first three failed landing runs, the simulated admins went on rejecting a change that they had learnt was saved, and approving it again, by turns. They now keep it, and those seeds pass. No limit or check was changed.

With the rule taken out (`A4-a-rejection-frees-no-voter`), seed 58 breaks `in-order`.

## What it costs

- A theft's removal is in force at once. But its entry, and so the new group secret, waits if the quorum that is present includes a voter in doubt. No roll call counts then, so it takes one more admin or the word.
- A survey behind 400 rejected and 400 approved changes takes 81 ms (`BenchmarkASurveyBehindManyRejectedChanges`), and took 419 ms until each entry's lack was worked out once.
- An admin's tool of 66a9f5b0 still passes its own vote on a rejection.
