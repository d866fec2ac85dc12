# An early sync crashed a starting daemon

- **Found by** the tests of `internal/device/daemon`, twice, on busy cores.
- **How it showed.** A nil dereference in `Replica.Drain`.
- **Cause.** A restored database is marked and synced before the log is loaded. The end of that sync was handed to a replica that did not exist yet.
- **Fix.** A step does nothing without a replica.
- **Cost.** None.
- **Test.** `TestASyncThatEndsBeforeTheLogIsLoadedIsIgnored` in `internal/device/daemon`.
