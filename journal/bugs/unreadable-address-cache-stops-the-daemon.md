# An unreadable cache stopped every start

**Found by** an independent tester (a model) of storage.

**How it showed.** A read error in `addresses` or `barred` ended the daemon.

**Cause.** Both errors were fatal.

**Fix.** The daemon goes without the addresses. Without the bars it starts as restored.

**Cost.** None.

**Test.** `TestAnUnreadableSideFileStopsNoStart` in `internal/device/daemon`.
