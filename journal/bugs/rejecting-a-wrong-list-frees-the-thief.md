# Rejecting a wrong list freed a thief

- **Found by** an independent tester (a model) of removals.
- **How it showed.** One admin suspended a stolen laptop. Another proposed a list of it and an innocent device, which a quorum rejected. That also ended the first removal and its suspension.
- **Cause.** Rejecting a removal opposed every signature against each of its keys.
- **Fix.** On a key that another admin has asked to remove without the rest, it opposes only the list's own signers, and dismisses no report.
- **Cost.** To spare that device too, the admins reject its own removal.
- **Test.** `TestRejectingAWrongListLeavesTheRightRemovalBe`.
- **Failed attempt.** It first said nothing of such a key. Another tester then kept a device suspended by two rejected lists that shared it, and by withdrawing the shorter removal. `overlap_test.go` has both.
