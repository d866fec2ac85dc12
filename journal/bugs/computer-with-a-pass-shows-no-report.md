# An admin's computer with a pass showed no report

- **Found by** an independent tester (a model) of catching up.
- **How it showed.** Staff reported a theft. At an admin's computer that is no member, `pending` said that nothing waits, and the `approve` that the webhook advised failed.
- **Cause.** Reports went only to members.
- **Fix.** They go to every peer that may read the log, and its dismissals come back.
- **Cost.** A pass now reads reports as well as the log.
- **Test.** `TestAComputerWithAPassHearsAndDismissesReports` in `internal/core/replica`.
