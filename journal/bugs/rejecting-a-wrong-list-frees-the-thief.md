# Rejecting a wrong list freed a thief

- **Found by** an independent tester (a model) of removals.
- **How it showed.** One admin suspended a stolen laptop. Another proposed a list of it and an innocent device, which a quorum rejected. That also ended the first removal and its suspension.
- **Cause.** Rejecting a removal opposed every signature against each of its keys.
- **Fix.** As for a replacement, it says nothing of a key that another admin has asked to remove without the rest, and dismisses no report on it.
- **Cost.** To spare that device too, the admins reject its own removal.
- **Test.** `TestRejectingAWrongListLeavesTheRightRemovalBe`.
