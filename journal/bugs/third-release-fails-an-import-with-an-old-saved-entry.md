# The third release fails an import that holds an old saved entry

- **Found by** an independent tester (a model) of [an earlier fix](export-omits-a-saved-change.md). It ended with the support for that release.
- **How it shows.** A gateway of the third release takes the new signatures in such a file, and exits 1 with advice to export again. That does not help. An upgraded gateway exits 0.
- **Cause.** That release fails a file if it refuses any entry in it as old. The exporter knows neither the reader's release nor whether the reader will want the entry.
- **A wrong guess** was that the entry is no longer owed, and that importing the history would make its holder drop it. In the tester's case the change was cancelled unawares, so it is owed: with the history its holder still exports it, and an upgraded gateway takes it. The third release has no such rule.
- **Weighed, and not built.**
  - Hiding the entry in a lock that the third release passes over, as withdrawals are hidden. By that release's code, its vouchers do take an entry whose change the log lacks. They would no longer get it, and a lost change is worse than a wrong exit status.
  - Putting a lease request in every such file, which makes that release forgive old entries. It then says that it took nothing of the file's log, which is as untrue.
