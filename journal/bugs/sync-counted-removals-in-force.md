# The sync waited for room that it had

- **Found by** a review of the code (a model), and shown with a unit test.
- **How it showed.** With 16 of its removals in force and not yet logged, the sync waited 20 s and gave up, so further leavers kept their access.
- **Cause.** The daemon had stopped counting such removals towards a delegate's 16 open requests. The sync had its own count.
- **Fix.** Both ask `Request.InForce`, and the sync reloads its ledger while it waits.
- **Cost.** A daemon of the previous release still counts them. It refuses the seventeenth request, whose uses are then spent.
- **Test.** `TestRemovalsThatAreInForceLeaveTheSyncRoom`.
