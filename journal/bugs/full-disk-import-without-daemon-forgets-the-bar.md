# An import with no daemon and a full disk forgot its bar

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** The command said that removals still take effect. The daemon then started with no bar, and served the thief.

**Cause.** Only a daemon started the writer of the file `barred`.

**Fix.** Barring a key starts that writer, whoever does it.

**Cost.** None.

**Test.** `TestACommandWithNoDaemonKeepsItsBarsApart`.
