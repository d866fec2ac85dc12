# A new device said that its lease had lapsed

- **Found by** the developers (models), in a run of 30,000 daemons.
- **How it showed.** 5,680 devices logged the warning "the lease has lapsed" at their first start, before they had ever held one.
- **Cause.** A device announced a lapse whenever it had no lease 5 s after a start.
- **Fix.** A device that has never had a lease waits a minute before it warns. Its record says so, since a tester (a model) showed that an import before the first start stores one. Its warning, and `status` meanwhile, say that it has not had a lease yet.
- **Cost.** A new device that can get no lease logs that 55 s later.
- **Test.** `TestANewDeviceWarnsOnlyOnceItsFirstLeaseIsOverdue` in `internal/core/lease`.
