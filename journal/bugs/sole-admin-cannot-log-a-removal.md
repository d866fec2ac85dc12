# A sole admin could log nothing behind a removal

- **Found by** the simulator, in seed 8259208.
- **How it showed.** Two admins became one, while a change that the last had voted for was waiting. A removal then waited behind that change. `pending` said to approve the change, and that did nothing.
- **Cause.** While a decided change waits, the tool drafts only openers of decided changes. A sole admin signs no approvals, so its change was never decided, and it could not deny its own vote.
- **Fix.** A sole admin who has approved a change in the way carries it.
- **Test.** `TestSeedsInWhichAChangeWasPassedOver`.
