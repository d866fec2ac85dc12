# A courier kept grants that no longer made a lease

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** The admins raised M between a courier's import and its export, and the dark clinic refused the file. A test showed the same once a grantor was removed.
- **Cause.** A finished errand was done again only when the sealers changed.
- **Fix.** It is done again whenever its grants no longer make a lease, by the test that first finished it.
- **Cost.** None.
- **Test.** `TestACourierBringsEnoughGrantsWhateverHappensOnceItHasThem` in `internal/core/lease`.
