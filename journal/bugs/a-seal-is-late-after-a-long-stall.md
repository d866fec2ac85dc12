# A seal is late after a long stall (open)

**Found by** the network simulator, at seed 520146. Every voucher held the entry within a second of the faults' end, and it was sealed after 21 s. The simulator allows 20. Seed 606172 looks the same, after five minutes with two liars.

**Cause.** For 100 s one of five vouchers heard nothing and one lied, while the rest retried. [Each retry](../seal-retries.md) lasts 2 s longer, up to 30 s, so that a slow network is outwaited.
The faults ended early in a round of about 20 s in which the votes had already split.

**Not fixed.** No fix was tried. It delays only the log, by at most one round, and ending a round sooner needs a rule that a liar cannot use to hurry the others.

**Test.** `TestKnownIssueASealCanBeLateAfterALongStall`.
