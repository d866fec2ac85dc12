# A rule's withdrawal behind a bulk edit closed a clinic

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `rules clear`, an edit of 8,300 phones and `rules remove` waited together. Every rule went, and the clinic closed.
- **Cause.** The withdrawal overrules the clearing, but the bulk edit had pushed the cleared rules out of the roster's memory.
- **Fix.** The merge says that it had to guess, and the tools refuse the withdrawal, in every format.
- **Cost.** The admins propose it again once the rest is accepted.
- **Test.** `TestToolsRefuseAWithdrawalThatAForgottenClearingWouldTurnIntoAClosing` in `internal/core/roster`.
