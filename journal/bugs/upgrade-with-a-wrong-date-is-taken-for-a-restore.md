# An upgrade with a wrong date was taken for a restore

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** A device on an earlier release, whose date had fallen back, lost its lease and its tunnels when it was upgraded at a cut-off site.

**Cause.** [An earlier fix](earlier-releases-backup-serves-a-thief.md), never released, compared the file's birth with a lease written under the wrong date.

**Fix.** A birth that lies in the future proves nothing, and is passed over.

**Cost.** None.

**Test.** `TestABackupWithNoStampIsNoticed`.
