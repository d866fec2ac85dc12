# An opener left out a removal that a change was queued behind

- **Found by** the simulator, in seed 9064001835. It fails at 66a9f5b0 too.
- **How it showed.** A removal and a change behind it were saved at a cut-off device. The log took the change first, and the removal in the next entry.
- **Cause.** One voter had once taken that removal back, and voted for it only because it was in force at that device. Elsewhere it was not, so that admin's opener left it out. The rules let any voter sign such an opener, since the order bites anyway.
- **Fix.** The rule stands. But a tool whose owner voted for the removal and still wants it no longer chooses such an opener, and drafts its own.
- **Test.** `TestSeedsInWhichAChangeWasPassedOver`.
