# The installer printed a link that the desk had replaced

- **Found by** `TestADeskInOneCommand`, in one of two whole runs of the checks.
- **How it showed.** The link that `qmesh desk --install` printed admitted no browser.
- **Cause.** The fix for restored desks made a link in two steps, where it had been one exclusive creation. The installer and the service that it starts each made one at once.
- **Fix.** They take turns, under a lock.
- **Test.** `TestAllWhoAskAtOnceGetOneLinkThatWorks` in `internal/people/desk`.
