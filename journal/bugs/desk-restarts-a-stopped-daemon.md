# A desk's restarts could start a daemon that was stopped

**Found by** an independent tester (a model), by reading. It has not been shown, or the fix tried, under a real systemd.

**How it would show.** A restore begins with `systemctl stop qmesh`. A desk that starts meanwhile finds no daemon and exits, and its restart 3 s later starts the daemon on a directory that is half restored.

**Cause.** The desk's unit had `Wants=qmesh.service`, which holds at each restart.

**Fix.** It is only ordered after the daemon. `desk --install` enables and starts both.

**Cost.** A machine that had only the desk enabled needs `systemctl enable qmesh`.

**Test.** `TestNoUnitStartsADaemonThatWasStopped` in `internal/people/cli`, which reads the units.
