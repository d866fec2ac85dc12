# A retired key could dismiss a dark site's report

- **Found by** a model that read the journal for unlisted limits.
- **How it showed.** A site that had not heard of an admin's retirement reported a theft. The retired key, which may be the stolen one, could close that report for good.
- **Cause.** A report is from an admin's time if the reporter's log was, and a dark site's log is old.
- **Fix.** Once the reporter has both the retirement and the dismissal, it files the report again if it made that after the other admins had voted. The retired key cannot dismiss the new one.
- **Cost.** A reporter whose clock is fast may repeat a false alarm once. One whose clock is slow, or that never returns, repeats nothing.
- **Test.** `TestADarkSitesReportReturnsIfAKeyThatWasRetiredAlreadyDismissesIt`.
