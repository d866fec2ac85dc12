# A removed reporter passed for its replacement

- **Found by** an independent tester (a model) of reports.
- **How it showed.** A thief filed a report at a cut-off clinic after the removal. `pending` showed it under the name that the replacement had by then.
- **Cause.** Reports now outlive their reporters, and were shown by bare name.
- **Fix.** The reporter is marked as removed. The report is still relayed, since nothing proves whether it was made before the removal.
- **Cost.** Admins dismiss such reports.
- **Test.** `TestAReportSaysThatItsReporterIsRemoved` in `internal/device/daemon`.
