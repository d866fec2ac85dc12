# A sweep of the log's simulator

**Problem.** The rules for restores and for rejected changes had been tried on only about 31,000 runs, and some of their faults show once in 20,000.
Nobody but its author had read the simulator's excuse for restores. A model did both, and changed no rule of voting.

## The runs

| runs | seeds | failed |
|---|---|---|
| 80,850 of `TestSeeds`: storms, with the variants and landing runs that each range includes | `-seeds 130000000:130042000` | 3 |
| 21,000 landing runs in the newest format | `-seeds 4630000000:4630021000` | 0 |
| 19,000 of `TestRestores`, with liars and restored records | `-from 130000000 -restores 19500`, less the 500 from 130014500 | 9, of which 2 are open |

No run forked. The first 16,000 storm seeds, 8,000 landing seeds and 8,000 restore seeds ran at 4430c399. The next ran with the fixes of 8c1df58b, and storm seeds from 130022000 with those of 32e320e7 too.
Restore seeds from 130010000 ran at 5874a190, and the later half of those with 1ae2d540. No range was run again after a fix. The first two rows took 6 core-hours.
In 703 of them the log stopped for a reason that the limits name, and in 14 a removal that was taken back was logged late.

## What failed, and was mended

| seed | check | at fault | cause |
|---|---|---|---|
| 130011132 | `lands-once` | the planner | [A reseat adopted a repeated removal](bugs/reseat-adopts-a-repeated-removal.md) |
| restores 130008256 | `honest-speech` | the replica | [A snapshot held approvals without their entry](bugs/tool-cannot-read-approvals-of-an-unsynced-entry.md) |
| 1130002024, 1130025784 | `in-order`, `never-lost` | the check | An entry had its votes, and its parent only one. A device that has dropped the parent takes the child for saved. The check then held the parent to be saved too, or owed a child that only a liar held and every admin had rejected |
| restores 130006146 | `withdrawn` | the check | It read a restored record's stale serial, where the tool reads its own later word at the device |
| restores 130001863, 130002993, 130010860 | `recovers` | the model | An accepted entry was left only with the admins. The real tools keep a copy and hand it back, and the simulator's did not |

The simulator hands that copy back only after the storm, and only if no member holds it. Doing so at every sitting, as the tools do, would heal the very losses that the storms exist to make.
The twelve weakened rules that rest on these checks are still caught.

## The last four, and two more

A second model traced the four that were left, and two that its own sweep found. Replay one with `go test ./internal/proof/sim -run 'TestRestores$' -v -seed SEED`.
The mended ones are in `TestSeedsWithRestoresThatOnceFailed`, and the open ones in `TestKnownIssueLostHistoryLosesAChangeOrStopsTheLog`. The rules in `safety` did not change.

| seed | check | at fault | cause | what changed |
|---|---|---|---|---|
| 130017046 | `in-order` | the planner | A removal was saved, and neither voter saw that. One took it back, knew of no other backer, and left it out of an opener with no denials. The other signed that, though it still wanted the removal | A voter who wants a rejected removal signs no opener that passes it without denials |
| 140003553 | `recovers` | the draft | It refused to carry a removal from before a lost entry, though the rules allow that, and the roster shows its fate | It carries the removal |
| 130013405 | `recovers` | the planner, the draft, and an open bug | The planner carried every decided change that it listed, even one of unknown fate, which nobody can sign | It drops such a change, if enough admins can deny it |
| 130016808 | `recovers` | the model | The last entry made a voucher of a restored device, and the simulator's admins left without the runbook's step for it | They take one more round, only after such an entry |

**Wrong guesses.** 130017046 first looked like a limit, since a voter who took a removal back looks like an admin who never voted. But the same proposer asks for denials whenever it sees the other vote, so the tools already wait for those.
Exempting a removal that most admins have rejected left a case of five admins late. For 130013405 we suspected the admins' old approvals, and filtering those changed nothing.
Another model reviewed the changes. It found that the first version of the planner's new check crashed every tool on an opener that listed the head, which one dishonest admin could make.

## Still open

In each of these, an accepted entry is on no member's disk, so nobody can tell whether a change from before it has landed. Logging it twice could restore access that was since taken away.

| seed | check | what the trace shows |
|---|---|---|
| 130013824 | `never-lost` | The change was saved beside the log. Two devices still hold it, and no tool shows it |
| 140000502 | `recovers` | The same, but its entry's slot is above the head's, so every opener must carry it, and none can |
| 130013405 | `recovers` | Two admins of three voted for it in different entries, so neither entry is saved, and too few can deny the change. The voucher had held the missing entry, short of its votes, and discarded that when it jumped to a checkpoint |

We wrote a limit and an excuse for the first two, and the review refused both. A program could do better: `pending` could show such a change for fresh approval, under a new id.
The excuse for a stop also covered changes that could be denied, and turned `never-lost` off for the whole run.
To get past the other two, an opener must leave out a change that nobody can deny, which is a new rule of voting. None of this was built then. [It has been since](bugs/lost-history-hides-a-change.md).

## The runs since

| runs | seeds | code | failed |
|---|---|---|---|
| the 12 that had failed | above | all the fixes | the 2 that are open |
| 4,750 of `TestRestores` | `-from 140000000` | from none of the fixes to all | 140000502, 140003553 |
| 2,500 of `TestRestores` | `-from 141000000` | all the fixes | 0 |
| 3,850 of `TestSeeds` | `-seeds 141000000:141002000` | all the fixes | 0 |
| 1,000 landing runs in the newest format | `-seeds 4641000000:4641001000` | all the fixes | 0 |

These ran before the review, with the crash and the refused excuse. The excuse came into play in two batches of 500, and both passed again without it.
Thirteen weakened rules, on restores, order and recovery, were still caught then. The earlier ranges were not run again.

## Does the check excuse more than the limits name?

It did, in three ways.

- **It ended a run that had not forked,** as soon as only removed devices held the newest entry, and so skipped every later check. That was 12 runs in 7,500, and hid 130013405. It now excuses only a fork, and did so in none of the last 9,000.
- **It took signatures for a removal,** even ones that were withdrawn or never delivered. The holder must now be barred at a restored voucher.
- **It let any recovered key sign twice,** and so also skipped the check of order. It now does so only if the key forgets a vote, or an accepted entry, that its device lacks. The simulator's `recover` asks no other device, as when an admin goes on past the command's warning. The limits now say that.

It also allows a voucher to lack entries that no member holds, which the limits now say. Its liars are vouchers: no storm of restores has a dishonest admin, a reseat or an unnoticed snapshot.
