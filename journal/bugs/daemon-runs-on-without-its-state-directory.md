# A daemon ran on without its state directory, and served a removed device

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** A gateway's directory was restored while its daemon ran. Commands found no socket and opened the new database. A removal that was signed there was called complete, and the laptop still reached that gateway 35 s later. A device that deleted its directory to join again never connected.

**Cause.** Nothing tied a daemon to the path that commands use.

**Fix.** Each second it checks that `state.db` is still the file that it opened, and exits if not. The service starts it on the new one.

**Failed attempt.** The first check took only a missing or another file. After `sudo qmesh join` the new directory is root's, and the daemon's user is refused, so that counts too.

**Cost.** One `stat` a second. A daemon with no service manager stays down.

**Test.** `TestADaemonStopsOnceCommandsWouldOpenAnotherDatabase` in `internal/device/daemon`.
