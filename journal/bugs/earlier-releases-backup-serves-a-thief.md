# An earlier release's backup kept its lease

**Found by** an independent tester (a model) who tried the limits that the manual admitted.

**How it showed.** A backup made before stamps existed was restored to an empty directory at a cut-off site. Its lease counted, and a removed laptop reached it.

**Cause.** A database with no stamp was trusted, since an upgrade in place looks the same.

**Fix.** It is a copy if the file was made after the lease in it was last written.

**Cost.** It needs Linux, and a file system that keeps times of birth.

**Test.** `TestABackupWithNoStampIsNoticed`.
