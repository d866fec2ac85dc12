# On Windows, a program that held a file open failed a write or a start

- **Found by** running the program under Wine.
- **How it showed.** "Sharing violation" or "Access denied", at once.
- **Cause.** Scanners and backups open files without sharing them, and nothing tried again.
- **Fix.** Renaming, removing a stamp, and opening the identity or the database wait for up to 2 s. A database that is held for longer counts as busy, so the daemon waits on.
- **Test.** `TestAScannerOnlyDelaysTheWork` and `TestADatabaseThatABackupHoldsIsBusy` in `internal/base/store`.
