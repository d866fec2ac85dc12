# A sync that was refused or stopped kept its wrong request open

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A bad export disabled a working person while the agents were away. The good file was put back, or an admin stopped the delegate for a while. The next run withdrew nothing, and her phone was later removed.
- **Cause.** Only a run that was carried out withdrew, and only the requests that the agents would have approved just then.
- **Fix.** Every run that has a plan withdraws each open request that the plan does not bear out.
- **Cost.** An old file can withdraw a true leaver's request. That run raises an alert, and the next good one asks again.
- **Test.** `directory_withdraws.txtar`.
