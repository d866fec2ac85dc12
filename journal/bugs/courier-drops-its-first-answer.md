# A courier's thirty-third request dropped its first answer

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** The first site's import said that there was nothing to do.
- **Cause.** The limit of 32 was checked only against unfinished errands. Finished ones were dropped in silence.
- **Fix.** Both count, and a request past the limit is refused. The limit is now 256, which is more than the co-op's sites.
- **Cost.** A courier for 140 clinics stores under a megabyte, by estimate.
- **Test.** `TestACourierAnswersEveryRequestThatItHasTaken` in `internal/core/lease`.
