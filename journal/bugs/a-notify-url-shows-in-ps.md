# A webhook's URL showed in `ps`

**Found by** an independent tester (a model) of the alerts.

**How it showed.** Any user could read a secret topic that was given as `--notify URL`.

**Cause.** That form must keep working, and stayed on the command line.

**Fix.** The daemon overwrites it there. It shows for the moment before that, so the warning and the file remain.

**Cost.** None.

**Test.** `TestAWebhooksURLLeavesTheCommandLine` in `internal/people/cli`.
