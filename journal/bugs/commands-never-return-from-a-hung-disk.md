# Commands never returned from a hung disk

**Found by** the developer of the store.

**How it showed.** `remove` and `report` waited for ever, and with the admin's key on that disk no order went out. Past 2 GiB, a hung commit also stopped the replica's reads.

**Cause.** No wait for a sync had an end. The database's map had one size.

**Fix.** A write has 15 s, and a second for each MiB. After that commands go on as with a full disk, and `status` warns. The vote record stays locked until its write ends. The map is sized by the file.

**Cost.** A disk that is merely that slow gets "unsaved". A large database takes more address space.

**Test.** `TestCommandsReturnFromAHungDiskAndSayWhatItLacks` in `e2e`; `TestACommitThatHangsIsNamedAndHoldsUpNoClose` and `TestALargeDatabaseFitsItsMap` in `internal/base/store`.
