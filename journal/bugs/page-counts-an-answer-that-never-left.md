# A second browser said "You approved it" of an answer that no daemon had

**Found by** an independent tester (a model) of the approval page.

**How it showed.** The daemon stopped between a signing and its delivery. Another browser then showed the answer as given, and `pending` did not.

**Cause.** The desk stored the vote record before it asked for the daemon, and the cards count whatever the record holds.

**Fix.** The desk stores nothing while the daemon is away. If it stops just afterwards, the desk delivers what the record holds and the ledger lacks before it shows a card. A separate outbox was considered, and is not needed: the record holds the signatures.

**Cost.** A dismissal is not in the record, so its report shows as open until the first browser is back.

**Test.** `TestWhatTheVaultTookIsDeliveredBeforeItIsShown` in `internal/people/desk`, and `TestAnotherBrowserTellsTheTruthOfAnUnsentAnswer` in `e2e`.
