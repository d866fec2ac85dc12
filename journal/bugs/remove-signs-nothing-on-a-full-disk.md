# `remove` signed nothing when the admin's disk was full

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** The deciding admin's key was on a full disk. `remove` sent nothing, and the thief stayed in everywhere.

**Cause.** Every signature waited for the vote record, which is replaced by a new file.

**Fix.** If only the record cannot be saved, the signatures on removal orders go out without the votes. The record exists to keep a key from voting twice, and an order is no vote. The command still fails, and says what was sent.

**Cost.** The removal is logged only once that admin has room, or another approves it.

**Test.** `TestARemovalNeedsNoRoomForTheVoteRecord`.

A spare file with room set aside was the other choice. It would not help a key from an earlier release, nor a file system that never writes in place.
