# A daemon did not notice a backup that was written over its database

- **How it showed.** After `cp backup state.db`, commands could fail until the daemon restarted.
- **Cause.** The daemon watched only for another inode.
- **Fix.** Before each commit, and once a second, the store checks that the file's transaction number has not gone back. If it has, nothing is committed and the daemon exits. The next start judges the file like any other restore.
- **Test.** `TestADaemonStopsWhenABackupIsWrittenOverItsDatabase`, and `TestNothingIsCommittedOnTopOfABackupThatWasWrittenOverAnOpenDatabase`.
