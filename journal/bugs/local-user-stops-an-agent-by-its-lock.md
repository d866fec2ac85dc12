# Any local user could stop an agent by holding its lock

- **Found by** an independent tester (a model) of unattended changes.
- **How it showed.** A user who could enter the key's folder ran `flock` on `KEY.votes.lock`. That agent approved nothing, and its admin could not sign.
- **Cause.** Lock files had mode 0644, and a lock needs only read access.
- **Fix.** `store.OpenLock` makes every such file private to the owner of the key or the folder that it guards, and mends the mode of one that exists.
- **A wrong first fix.** It opened the file outside the time limit on the lock. A tester (a model) showed that `remove` then hung for good on a frozen disk.
- **Test.** `TestALockThatDoesNotOpenIsGivenUpOn` and `TestNoOtherUserCanOpenARecordsLock` in `internal/people/adminkey`.
