# Many waiting changes hide a theft from the approval page

- **Found by** an independent retester (a model) of the admins' commands.
- **How it showed.** With 280 small changes waiting, a theft's card had not come after 90 s. It took 3 to 6 s with 80. The fifth release takes 1.3 s with 280.
- **Cause,** from reading and one stack dump. For each card, the desk applies every other waiting change, to see what they do together.
- **Still open.** No fix has been tried. The cards could share that work, or a theft's card could go first.
- **Test.** `TestKnownIssueEachPreviewAppliesEveryWaitingChange` shows the work, and not the delay.
