# A change on a full XFS disk cost the lease at the next start

- **Found by** an independent tester (a model) of the fixes for restores and full disks.
- **How it showed.** A removal reaches a gateway whose XFS disk is full. At its next start, even with room, it takes itself for restored, and has no tunnels until it renews.
- **Cause.** `DB.commit` cannot make a new stamp, and deletes the old one to free an inode. On XFS that makes no room, so no stamp is left.
- **Fix.** Where no stamp can be made, the old one is renamed, which XFS does when it is full. The commit records its identity and both names, and the renaming follows.
  So a crash in between costs nothing, and every earlier state of the database names a stamp that is gone.
- **Rejected on paper.** Touching or extending the stamp: a restore in place puts its time and size back, and keeps its inode. Renaming it first: a commit that then fails leaves no stamp.
- **Cost.** A device that goes back to the third release with a renamed stamp has no lease until it renews. Where a renaming fails, or changes the identity because files have no time of birth, the stamp is deleted as before.
- **Tests.** `TestAChangeOnAFullDiskLeavesTheDatabaseItsOwn`, `TestARestoreIsNoticedOnAFullDisk` and `TestACrashBeforeAStampIsRenamedIsMadeUpForAtTheNextStart` in `internal/base/store`. The tester's script holds on a real XFS disk.
