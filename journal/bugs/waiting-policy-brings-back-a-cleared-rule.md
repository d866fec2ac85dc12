# A waiting policy brought back a withdrawn rule

- **Found by** an independent tester (a model) of changes.
- **How it showed.** While a policy file's change waited, the admins cleared a network's rules and added only one of them again. The waiting change then restored the others.
- **Cause.** An edit overrules a clearing that it has not seen, and restores what was cleared. It did so even after a later edit had given the network new rules.
- **Fix.** From format 5 on, a clearing stands once an edit has built on it. In format 4 the tools refuse the waiting change.
- **Cost.** In format 4 that change is proposed afresh.
- **Test.** `TestAWaitingEditBringsBackNoRuleThatWasClearedAndNotAddedAgain`.
