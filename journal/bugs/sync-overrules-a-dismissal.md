# The sync asked again for a removal that an admin had dismissed

- **Found by** an independent tester (a model).
- **How it showed.** A removal stalled, and an admin dismissed its report as a false alarm. The next run asked again, and that admin's own agent approved.
- **Cause.** A dismissal ends one request, and the sync never looked at dismissals.
- **Fix.** A device that an earlier run was to remove, and on which a report has been dismissed since that run, waits for `--accept`. Each run notes how many dismissals a leaver's device has.
- **A wrong first fix** counted any dismissal. Another tester (a model) showed that a phone which had once been mislaid and found made the sync withdraw a later, stalled removal.
- **Cost.** A daemon of format 6 does not say which report was dismissed. So someone else's report, if it is dismissed while the removal waits, also calls for a person. A dismissal is missed if, between the same two runs, an admin who had dismissed a report on that device retires.
- **Test.** `directory_mended.txtar` and `TestOnlyADismissalSinceTheRemovalBeganHoldsIt`.
