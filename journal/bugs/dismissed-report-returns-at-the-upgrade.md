# A dismissed report returns as its hub is upgraded

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** A report's author was removed. An admin dismissed the report at an upgraded computer, which then went off. The report opened again when the hub was upgraded.
- **Cause.** The fifth release ends a report with its author, and drops any later dismissal. This release opens those reports again.
- **Fix.** None. The hub's disk is the same whether the report was dismissed or never answered, so leaving it closed would lose a real theft. It closes once a device that holds the dismissal connects.
- **Ruled out.** Sending the dismissal again changes nothing, since the fifth release drops it before storing anything. Reopening only on a peer's word loses a real theft wherever every device was on that release. Wrapping the dismissal in a second report, which that release would store, raises a false alarm on each of its devices that gets the two apart.
- **Cost.** An admin may have to dismiss it twice.
- **Test.** `dismissed-report-returns-at-the-upgrade.py` in `e2e/known`, which is expected to show it.
