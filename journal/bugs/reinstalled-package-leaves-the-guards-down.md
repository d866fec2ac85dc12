# A package that was removed and installed again put up no guards

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** After `dpkg -r` and `dpkg -i` on a member, a datagram for a mesh address reached the router in the clear, until the next boot.

**Cause.** Removal stops every unit, and `postinst` restarted only those that ran.

**Fix.** Where there is a `fence` and the watch does not run, it starts the guards, and the services that are enabled. An upgrade still leaves a stopped daemon stopped.

**Cost.** One override of lintian, since Debian's helper starts no static unit.

**Test.** `TestInstallingThePackageStartsWhatRemovingItStopped` in `internal/people/cli` runs the script with stand-ins. The tester's script failed before and holds now.
