# A change on a full XFS disk costs the lease at the next start

- **Found by** an independent tester (a model) of the fixes for restores and full disks.
- **How it shows.** A removal reaches a gateway whose XFS disk is full. At its next start, even with room, it takes itself for restored, and has no tunnels until it renews.
- **Cause.** `DB.commit` cannot make a new stamp, and deletes the old one to free an inode. On XFS that makes no room, so no stamp is left.
- **Not fixed.** Nothing has been tried. Renaming or touching the old stamp may need no room.
- **Test.** None yet.
