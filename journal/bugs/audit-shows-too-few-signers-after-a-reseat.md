# The audit showed too few signers for an entry that a reseat adopted

- **Found by** an independent tester (a model) of freezes, reseats and history.
- **How it showed.** `log` and the CSV said that three admins had decided a grant, with a quorum of five, and dated it by the third's vote.
- **Cause.** They read only the entry's own votes. A motion's votes count for each unsaved entry before it.
- **Fix.** For an entry that is short of votes they add those of the motion that adopted it, and say which that was.
- **Cost.** Such an entry has one more line, and one more row in the CSV.
- **Test.** `order_reseat.txtar` in the commands' scripts.
