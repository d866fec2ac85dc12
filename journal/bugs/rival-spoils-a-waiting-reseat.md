# A rival entry spoilt a waiting reseat

- **Found by** an independent tester (a model) of the log, as a lead. We reproduced it in a test.
- **How it showed.** The vouchers were lost, and a reseat adopted an entry with three votes. Other admins then approved a rival of that entry. The reseat could no longer finish safely, with all nine admins present.
- **Cause.** A tool asked for the vouchers only before it rivalled a saved entry.
- **Fix.** It also asks before it rivals one that a waiting reseat adopts. If they are silent, it casts no vote and says to reseat first.
- **Cost.** While such a reseat waits, a cut-off site cannot vote for that rival. A removal's order is not held up. A race from before the reseat [can still stop the log](../reseating.md#why-one-case-cannot-be-solved).
- **Test.** `TestNoToolSavesARivalOfWhatAWaitingReseatAdopts`.
