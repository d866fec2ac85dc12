# A new admin computer's first `approve` missed the report

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** The `approve REPORT` that also took the computer's pass failed with "no such change waits". The report came 2 s later.
- **Cause.** The reports were sent before the computer had the log, and repeated only after 4 s. The command waits 2 s.
- **Fix.** They are sent again as soon as that computer's log has grown.
- **Cost.** One more copy of the open reports for each step of its catching up.
- **Test.** `TestAComputerWithAPassHearsAndDismissesReports` in `internal/core/replica`, which now allows 1 s in place of 10.
