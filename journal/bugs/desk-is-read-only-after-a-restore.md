# After a restore a running desk could save nothing, and could read the identity

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** The state directory was replaced from a backup, and the daemon started. Each approval then failed with "read-only file system".

**Cause.** `ReadWritePaths` and `InaccessiblePaths` are mounts, and stayed with the files that had gone.

**Fix.** Each start of the daemon's service restarts a desk that runs.

`PartOf` would stop the desk with the daemon, and not start it again unless each machine enabled it anew.

**A regression.** A tester of the fix (a model) found that an upgrade then left the package half configured where the daemon could not start: the start job now lasts long enough to fail. `postinst` goes on past a failed restart, as Debian's own scripts do, and `TestInstallingThePackageStartsWhatRemovingItStopped` has that restart fail.

**Cost.** The page is away for about 3 s at each start of the daemon.

**Test.** `TestEachStartOfTheDaemonRestartsARunningDesk` in `internal/people/cli` only reads the unit. The tester's script, which boots systemd, failed before and holds now.
