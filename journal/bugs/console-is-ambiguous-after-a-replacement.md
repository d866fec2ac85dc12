# The console showed no receipts for a device that was replaced under its name

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** It answered that the name was ambiguous.

**Cause.** It asked for receipts by name.

**Fix.** It asks by key for the removals in the log.

**Cost.** None.

**Test.** `internal/people/console/browser_test.go`, whose device now refuses that name.
