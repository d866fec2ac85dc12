# A restored desk says that only removals count

- **Found by** an independent tester (a model) of the clients and pages.
- **How it showed.** The page said "Only your answers on removals count", and its admin's approval then admitted a device.
- **Cause.** Such a desk withholds only votes. From format 4 on an approval is no vote, and cannot be a double signature.
- **Fix.** The warning says that other approvals may count, and that the admin cannot sign a change into the log.
- **Cost.** None.
- **Test.** `TestARestoredDeskSaysThatApprovalsMayCount` in `internal/people/desk`.
