# A seal was late after a long stall

**Found by** the network simulator, at seed 520146. Every voucher held the entry within a second of the faults' end, and it was sealed after 21 s. The simulator allows 20. Seed 606172 looks the same, after five minutes with two liars.

**Cause.** For 100 s one of five vouchers heard nothing and one lied, while the rest retried. [Each retry](../seal-retries.md) lasts 2 s longer, up to 30 s, so that a slow network is outwaited.
The faults ended early in a round of about 20 s in which the votes had already split.

**Fix.** A round lasts at most 6 s once no ballot can get a quorum of echoes, even from all who have yet to vote. The honest vouchers are a quorum, so liars cannot make that true of a round in which they agree, and a slow network is still outwaited.
Ending such a round at once would have vouchers that stay split sign and sync without a pause.

**Tests.** `TestARoundWhoseEchoesHaveSplitIsNotWaitedOut` and `TestASealFollowsSoonAfterALongStall`.
