# The runbook for a dead gateway lost its hub and its subnet

- **Found by** an independent tester (a model) who worked from the manual.
- **How it showed.** At the runbook's end the successor was no listed hub, and its scanners were unreachable. The runbook also wiped the only journal of visits.
- **Cause.** It lacked `hub add`, and never turned forwarding back on.
- **Fix.** It has both steps, ends with `status`, and says to save the visits. `--replace` does not carry the listing by itself, because the successor's endpoint is not proved until it runs.
- **Test.** `TestRunbookDeadGateway` in `e2e/manual` runs the steps as printed.
