# A record dates the signatures after the cut-off

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** Five admins removed a laptop behind an edit, later rejected the edit, and so signed the removal's entry again. The record then said that all five had signed after the device was cut off, and a rerun overwrote the record that had the true times.
- **Cause.** An order has no times, so the account took them from the votes on the entry that was logged. `Supersedes` compared no signers, and only counted withdrawals and suspensions.
- **Fix.** A device notes the votes that made the order (`account.Signing`), and those date the signatures in the record and the CSV. The record carries them with their headers, so the gatherer can invent none. For a decision that an earlier release noted, a vote after the cut-off gives no time. A record replaces another only with all of its signers, times, opponents, suspensions, reason and entry.
- **Ruled out.** Hiding late times alone would have made every rerun poorer than the first record, so that none could replace it.
- **Cost.** A record whose words change is of version 4, which earlier releases cannot verify; the rest keep their version. Making one loads its log once more. Each removal has one more note, with a vote and a header for each signer. A vote that comes after its order, from a clock that is ahead, has no time.
- **Left.** A device that was cut off, and gets the order together with a later entry that is short of its quorum or needs every admin, takes that entry's times. They are before its own cut-off, and nothing signed tells them from the first ([it now says "unknown"](device-that-was-behind-guesses-who-decided.md)).
- **Test.** `internal/device/incident/signing_test.go`.
