# A large file's votes were taken before its withdrawals

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A laptop held four signatures that had been taken back. It imported a file of over 4 MiB from a gateway that barred nobody, and barred the device for good.

**Cause.** Such a file is read in the order of its fields. An export hides its withdrawals among the locks, for the first release's sake, and those follow the votes.

**Fix.** The votes wait in a temporary file until the locks have been read. Orders do not wait for them, even if the disk has no room.

**Cost.** A large file that is cut short, or that meets a full disk, may give no votes.

**Test.** `TestALargeFilesWithdrawalsAreHeardBeforeItsVotes` in `internal/device/daemon`.
