# `watch` ended at a huge removal

- **Found by** an independent tester (a model) of sizes, and repeated among 200,000 members.
- **How it showed.** After a removal of about 100,000, an open `watch` showed no `barred` for the next theft. The daemon had barred it at once.
- **Cause.** A watcher could fall behind by 16,384 events, and the removal reported each key in a moment. The stream then ended with an error.
- **Fix.** The backlog has room for the largest removal as well, and watchers share each event.
- **Cost.** 2 MB of address space for each watcher. One that stops reading can hold about 50 MB.
- **Test.** `TestAWatcherHearsOfTheTheftAfterTheLargestRemoval` in `internal/device/daemon`.
