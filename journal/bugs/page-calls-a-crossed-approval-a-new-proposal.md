# The page calls a crossed approval a new proposal

- **Found by** an independent tester (a model) of the clients and pages.
- **How it showed.** One admin approved a removal as another rejected it, and its proposer withdrew. The rejecter's card said that it had been proposed again.
- **Cause.** The page knows only that a signature counts which the rejection did not answer.
- **Fix.** The card gives both explanations. Either way the admin must answer again.
- **Cost.** None.
- **Test.** `TestAnApprovalThatCrossedARejectionIsNotCalledANewProposal` in `internal/people/desk/wallet`.
