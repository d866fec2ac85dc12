# A record forgot the machines that had been removed

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** A thief copied 5 MB from a computer that was then replaced. The record could not be updated, and a new one omitted the visit. With a server that was retired before the removal, the record claimed every journal and named no gap.
- **Cause.** The record went through today's members only, and matched devices by name.
- **Fix.** Version 6 of the record keeps the journals and receipts of devices that were removed since, matches by key, and lists those removed earlier as unknown. Older records verify in their own words.
- **Cost.** The list of earlier removals is long in an old log, since the log does not date them. An older tool cannot verify a new record.
- **Test.** `TestARecordAccountsForDevicesThatAreRemovedBeforeAndAfter` in `internal/device/incident`.
