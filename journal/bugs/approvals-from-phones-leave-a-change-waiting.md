# A quorum's approvals from phones left a change waiting

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** An add, a removal and a rule waited. A quorum approved the add and the rule from their phones. The rule then waited until the first admin came back, though her card had said "You approved it" and nothing called her.
- **Cause.** A decided change that loses its place needs new votes. An agent casts those, and a phone has none.
- **Fix.** The page keeps what unlocked the key in memory while changes wait, and casts the votes that an agent would. The card says to leave it open or come back, and the webhook says that admins must sign once more.
- **Cost.** The open page can use the key for longer. A phone that suspends the page casts nothing until it is opened again.
- **Test.** `TestAnOpenPageCastsTheVotesThatItsApprovalImplies` and `TestAnOpenPageVotesAcrossAChangeOfAdmins` in `e2e/desks`.
