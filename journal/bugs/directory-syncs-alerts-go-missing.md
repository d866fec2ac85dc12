# A directory sync's alerts went missing

- **Found by** an independent tester (a model), with real daemons of this release and the one before.
- **How it showed.** Behind a hub of the earlier release, a refused run said that an alert was on its way, and no other device got it. And when a run had three kinds of notice, the last was cut off at 500 bytes and never sent.
- **Cause.** An ordinary delegation let the sync run in any format, and an earlier hub drops alerts. All notices counted as told once any alert had gone.
- **Fix.** A run needs format 6, though a dry run does not. A notice that does not fit waits for the next run.
- **Cost.** A mesh must finish its upgrade before it follows a directory.
- **Since then,** notices stand until a person accepts them, and [a sync that has stopped](../leavers.md#a-sync-that-has-stopped) is an alert too.
- **Test.** `mixed-alerts.txtar` and `directory_notices.txtar`. `TestRandomAlertsReachEveryDevice` breaks links and restarts devices, and found nothing.
