# A forgotten approval suspended a phone that had been found

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** An admin approved a report with no signal, and her tab was closed. The report was dismissed. When she next opened the page it sent the approval.
- **Cause.** The page delivered a kept answer before it read what waits.
- **Fix.** Before a retry, it calls back an approval whose cards have all gone, and says so.
- **Cost.** Two more requests before each retry.
- **Test.** `TestAKeptApprovalIsNotSentOnceItsReportIsDismissed` in `e2e/desks`.
