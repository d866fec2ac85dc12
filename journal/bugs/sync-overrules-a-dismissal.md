# The sync asked again for a removal that an admin had dismissed

- **Found by** an independent tester (a model).
- **How it showed.** A removal stalled, and an admin dismissed its report as a false alarm. The next run asked again, and that admin's own agent approved.
- **Cause.** A dismissal ends one request, and the sync never looked at dismissals.
- **Fix.** A device that an earlier run was to remove, and on which a report has been dismissed, waits for `--accept`.
- **Cost.** A dismissed report from long ago has the same effect on a removal that stalls.
- **Test.** `directory_mended.txtar`.
