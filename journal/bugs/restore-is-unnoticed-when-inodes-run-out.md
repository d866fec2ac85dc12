# A restore went unnoticed once inodes had run out

**Found by** an independent tester (a model) of disks and clocks, by reading.

**How it showed.** Only in a unit test. With no inode free, the database moved on and its stamp did not, so an older copy restored in place passed for the original.

**Cause.** A stamp that could not be made waited for a later commit, and the old one stayed.

**Fix.** After such a commit the old stamp is deleted, which also frees an inode for the new one.

**Cost.** A restart before the new stamp exists counts as a restore.

**Test.** `TestARestoreIsNoticedWhenNoStampCouldBeMade`.
