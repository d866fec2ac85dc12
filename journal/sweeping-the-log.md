# A sweep of the log's simulator

**Problem.** The rules for restores and for rejected changes had been tried on only about 31,000 runs, and some of their faults show once in 20,000.
Nobody but its author had read the simulator's excuse for restores. A model did both, and changed no rule of voting.

## The runs

| runs | seeds | failed |
|---|---|---|
| 80,850 of `TestSeeds`: storms, with the variants and landing runs that each range includes | `-seeds 130000000:130042000` | 3 |
| 21,000 landing runs in the newest format | `-seeds 4630000000:4630021000` | 0 |
| 19,000 of `TestRestores`, with liars and restored records | `-from 130000000 -restores 19500`, less the 500 from 130014500 | 9, of which 4 are open |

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

## Still open

These came last, and are traced but not mended. Replay one with `go test ./internal/proof/sim -run 'TestRestores$' -v -seed SEED`. The last three fail at 4430c399 too, and the first was excused there.

| seed | check | what the trace shows |
|---|---|---|
| 130013824 | `never-lost` | Two admins of three had restored records, and saved an entry beside one that they had forgotten. Two devices still hold it as saved. But after the sole voucher's restores no device has entries 42 to 45, so none can tell whether its change has landed, and none offers it |
| 130017046 | `in-order` | A removal was saved and in force, and one of its two voters took it back. The other then signed an opener without it, and queued it next. The limits name only a removal that its voters take back. No restore is involved |
| 130013405 | `recovers` | Only removed devices held the history. The admins' copy brought the sole voucher to the head, but not the older entries. Every tool then held back, since it could not tell whether an old approval had landed |
| 130016808 | `recovers` | After a thaw that also replaced a restored voucher with another, no restored device got a lease. The new voucher says that it waits for the admins to save one more change, as the runbook has it, and the simulator's admins stop once theirs has landed |

The first and third are of one kind: entries that show a change's fate are on no member's disk. The limits name that only for destroyed vouchers. A fix to try is to offer such a change for fresh approval, under a new id.

## Does the check excuse more than the limits name?

It did, in three ways. Two are mended.

- **It ended a run that had not forked,** as soon as only removed devices held the newest entry, and so skipped every later check. That was 12 runs in 7,500, and hid 130013405. It now excuses only a fork, and did so in none of the last 9,000.
- **It took signatures for a removal,** even ones that were withdrawn or never delivered. The holder must now be barred at a restored voucher.
- **It lets any recovered key sign twice.** The limits allow that only if every holder of the forgotten vote is off. The simulator's `recover` asks nobody, so it cannot test that roll call.

It also allows a voucher to lack entries that no member holds, which the limits now say. Its liars are vouchers: no storm of restores has a dishonest admin, a reseat or an unnoticed snapshot.
