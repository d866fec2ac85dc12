# A backup that is copied over a running daemon is not noticed

**Found by** an independent tester (a model) of the daemon's watch on its database. **Open.**

**How it shows.** `cp -a` put a backup over a gateway's directory. The daemon ran on, `status` showed nothing wrong, and each `remove` there failed with "missing-parent". After a restart the device was lapsed in all 14 runs, so it fails closed.

**Cause.** The copy keeps the inode, which is all that the watch compares.

**Considered, and not built.** A time of modification that goes back also comes of a clock that is set back, which must stop no daemon, and plain `cp` leaves none. Reading the stamp again would race the daemon's own commits.

**Test.** `TestKnownIssueABackupThatIsWrittenOverARunningDaemonsDatabaseIsNotNoticed` in `internal/device/daemon` passes while it shows.
