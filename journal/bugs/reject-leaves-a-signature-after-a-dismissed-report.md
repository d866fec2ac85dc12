# A rejection left a signature after a dismissed report

- **Found by** an independent tester (a model) of the log.
- **How it showed.** An admin dismissed the report on one of two devices, and rejected their joint removal. The other device stayed suspended.
- **Cause.** The dismissal narrowed the approval in the vote record. The rejection took what was left for a separate removal, and spared it.
- **Fix.** What is left keeps the change's nonce, by which the rejection now knows it.
- **Test.** `TestRejectingARemovalTakesBackWhatADismissalLeftOfIt`.
