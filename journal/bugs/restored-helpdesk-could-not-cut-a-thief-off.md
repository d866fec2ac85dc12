# A restored helpdesk could not cut a thief off

- **Found by** a tester (a model), with real daemons.
- **How it showed.** After a restore, `remove` cut nothing off and blamed the agents, however often it was run.
- **Cause.** The request took the uses of a forgotten one, and the hub dropped it in silence.
- **Fix.** The hub answers with the delegate's own older request, which proves which uses are gone. The device drops its request, and the command asks again. Taking the new request instead would fail at each agent that had pledged those uses.
- **Cost.** The command prints a second id. A hub that has restarted has no proof, and takes the request.
- **Test.** `TestARestoredDelegateLearnsWhichUsesAreGone`.
