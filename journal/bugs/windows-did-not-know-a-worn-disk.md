# Windows did not know a worn disk

- **Found by** an independent tester (a model) of other systems, by reading.
- **How it showed.** A write-protected disk would stop the service, and a failing one would not be treated as restored.
- **Cause.** The store looked for `EROFS` and `EIO`, which Windows never returns.
- **Fix.** It asks package `errno`, which now knows Windows's codes for both.
- **Cost.** None.
- **Test.** `TestWindowsErrorsShowAWornDisk` in `internal/base/store`. No real disk has been tried.
