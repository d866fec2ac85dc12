# A second theft was hidden after a false alarm

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** After a quorum had rejected a false alarm, the same admin's later `remove` was in nobody's `pending`.
- **Cause.** The admin's old approval stood in for the new one, and its old signature for a new one, so nothing told the two proposals apart.
- **Fix.** An admin who asks again signs a renewal and a new signature, which names the rejections that it has heard. Those no longer hide it. The new proposal takes the old one's place, with its reason.
- **Cost.** An admin can put a rejected removal back on the list. It suspends nothing, and the rejecters' `approve --all` leaves it out.
- **Test.** `TestASecondTheftIsShownAfterAFalseAlarm` in `internal/core/signer`.
