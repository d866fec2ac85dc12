# Open faults after a false alarm or a report

**Found by** an independent tester (a model) of a theft from its report to the audit. None is fixed, and no fix was tried. Each script is in `e2e/known`, says how the fault shows, and is expected to fail. The causes are the tester's, by reading.

| script | cause |
|---|---|
| `approve-all-signs-the-removal-that-its-admin-called-a-false-alarm` | `Routine` goes by the rejected id, and not by the admin's last word on each key |
| `approving-a-report-on-a-gateway-stops-the-mesh` | `approveReports` and the page skip `checkRemoval` |
| `page-says-you-approved-a-theft-that-nobody-is-told-of` | `Table.Removal` takes a signature that a quorum has rejected for an answer |
| `site-that-missed-format-3-refuses-texts-after-a-rejection` | `addOrder` refuses a lone signature that names a withdrawal, below format 3 |
| `removal-of-two-in-a-freeze-advises-an-id-that-nobody-can-approve` | `conclude` prints the item's `Next`, and not `Session.IDs` |
| `real-theft-is-shown-and-logged-with-the-false-alarms-reason` | `succeeds` wants a quorum still against the old proposal, and the new proposer has just left it |
| `removal-by-five-willing-admins-is-called-too-late` | once the key is logged, `tooLate` takes the entry's voters for the order's signers |
