# A returning locum was added and stayed expired

- **Found by** an independent tester (a model) of inventories and helpdesks, and one of upgrades and restores.
- **How it showed.** A helpdesk's `add --expires 14d` of an expired member exited 0 and did nothing. An inventory's row gave no warning.
- **Cause.** Making reruns safe took any earlier end for that of an earlier run.
- **Fix.** The two ends must lie within a request's lifetime of each other.
- **Cost.** An inventory with `14d` that is run again on a later day warns that the device differs from the row, which is true.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
