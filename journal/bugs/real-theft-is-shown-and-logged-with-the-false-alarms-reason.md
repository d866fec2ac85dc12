# A real theft was shown and logged with a false alarm's reason

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** A bare quorum rejected a false alarm. One of them then ran `remove` for the real theft, and `pending` and the log gave the old reason.
- **Cause.** The new proposal took the old one's place only while a quorum was against that, and each who signed the new one left that quorum. The planner did not know the rule at all, and voted for the old entry.
- **Fix.** A renewal still names whom its admin once opposed, so `wasFalseAlarm` counts it. The planner wants the successor in place of a false alarm, and gives the old entry no vote.
- **Cost.** The theft's entry takes a new term. In a race both proposals stand as before.
- **Test.** `TestATheftKeepsItsOwnReasonAfterAFalseAlarm` in `internal/core/signer`.
