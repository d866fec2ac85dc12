# A device with a full disk answered a roll call from memory

- **Found by** an independent tester (a model) on daemons, before any release.
- **How it showed.** The [roll call](../passing-a-rejected-change.md#the-roll-call) cleared a rejected change. One device then restarted with the vote and without its withdrawal, a second admin saved the change there, and it was logged late.
- **Cause.** The answer named every withdrawal in memory.
- **Fix.** It names none until all are on disk. A device of 66a9f5b0 still answers from memory.
- **Test.** `TestAMemberIsAwareOnlyOnceItHoldsTheWithdrawals`.
