# A restore took down the guard on mesh names

**Found by** an independent tester (a model) of upgrades and restores in a clinic.

**How it showed.** A backup from before `set suffix` was restored. Until the log had caught up, names with the new suffix went to the LAN's resolver, whose answer was believed.

**Cause.** Of what stood in the kernel, only the addresses outranked an older fence.

**Fix.** The lasting filter bears its suffix in a comment, and that outranks an older fence too.

**Cost.** None. A reboot or a flush of the firewall loses it.

**Test.** `TestARestoredDirectoryLeavesTheNewerSuffixGuarded`.
