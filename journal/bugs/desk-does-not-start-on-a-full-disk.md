# A desk with `--acme` did not start on a full disk

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** After a reboot with a full disk the daemon ran, and the page did not open. That admin could sign no removal.

**Cause.** `store.CreateFile` wrote its temporary file before it learned that the name was taken, so a caller that only made sure of a file got the disk's error. The authority's name and the invitation are both made so.

**Fix.** `CreateFile` looks first. A desk of the third release has no file for the authority's name yet, so it also starts if that cannot be made.

**Failed attempt.** With only the authority mended, the tester's script failed on the invitation.

**Cost.** If the authority is changed before the disk ever has room, the new one is taken for the first, and the old certificate is served until its renewal.

**Test.** `TestCreatingAFileThatExistsWritesNothing` in `internal/base/store`, and `TestACertificateIsServedFromAFullDisk` in `internal/people/desk`.
