# btrfs can lose a stamp's time of birth

This is still open.

- **Found by** an independent tester (a model) of the systems around qmesh, by reading Linux's history.
- **How it would show.** A power cut just after a new stamp looks like a restore. On a recent kernel, 101 power cuts on btrfs, ext4 and XFS did not show it.
- **Cause.** Before Linux's fix "btrfs: populate otime when logging an inode item", replaying the log loses that time.
- **Next.** On btrfs, commit the whole transaction in place of syncing the directory. Nothing was tried, for want of such a kernel. Ignoring the time would let a copy pass for the original.
- **Test.** `TestKnownIssueAStampThatLostItsTimeOfBirthIsACopy` in `internal/base/store`.
