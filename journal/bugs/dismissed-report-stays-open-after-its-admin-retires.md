# A dismissed report stayed open once its admin had retired

**Found by** an independent tester (a model) of the mesh under faults.

**How it showed.** A cut-off device learned of the new admins from a file, and then refused the dismissal as forged.

**Cause.** A dismissal was judged by the present admins.

**Fix.** A device notes the length of its log with each report, and takes a dismissal from anyone who has been an admin since. Taking one from any former admin would let a stolen key hide later thefts.

**Cost.** A report that was stored by an earlier release, or first heard of after the retirement, needed a present admin, until [a later fix](dismissed-report-returns-after-its-admin-is-replaced.md).

**Test.** `TestARetiredAdminDismissesOnlyWhatWasHeldBefore` in `internal/core/reports`.
