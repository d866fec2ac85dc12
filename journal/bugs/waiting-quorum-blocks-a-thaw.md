# A waiting change of the quorum blocked a thaw

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** An admin who had proposed a quorum of 5 of 5 could not propose retiring a convict.
- **Cause.** The retirement was checked against the admin's own unsaved approvals.
- **Fix.** In a freeze only a saved quorum can refuse it.
- **Test.** `TestAWaitingQuorumDoesNotHoldUpAThaw`.
