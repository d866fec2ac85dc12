# A courier that restarted on its way home lost the clinic's grants

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** `export` and `import` both succeeded, and the clinic was not renewed.
- **Cause.** Errands were kept only in memory.
- **Fix.** They are stored beside the lease, finished or not.
- **Second fix.** A new tester found that a restart then put yesterday's outdated errand ahead of today's. The newer is now taken up first.
- **Cost.** Two more writes for each trip.
- **Test.** `TestACourierBringsEnoughGrantsWhateverHappensOnceItHasThem` in `internal/core/lease`.
