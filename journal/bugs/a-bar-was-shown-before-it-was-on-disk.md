# A bar was shown before it was on disk

**Found by** a model, reading the limits.

**How it showed.** `watch`, `status` and `devices` showed a removal that a power cut could still undo.

**Cause.** They followed the view, and the write began only after the order had been passed on.

**Fix.** The write starts before any view shows the bar. Whatever shows one waits up to a second for its sync, and then `status` and the event say that it is not on disk. If neither the bars' file nor the database takes it, as on a full btrfs, the stamp goes and a restart has no tunnels. That was tested with a file that cannot be opened, not on btrfs.

A cut during the sync still loses the bar. No fix is possible short of keeping the gate open until the sync ends, or of ending the lease at every power cut: the disk is the same as if the order had never come.

**Cost.** Those commands can take one sync longer.

**Test.** `TestABarIsOnItsWayToTheDiskBeforeAnyViewShowsIt` and `TestADeviceThatCouldKeepABarNowhereRestartsWithNoTunnels` in `internal/device/daemon`, and `TestCommandsReturnFromAHungDiskAndSayWhatItLacks` in `e2e`.
