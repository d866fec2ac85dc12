# A convicted key still suspends and removes devices

- **Found by** an independent tester (a model) of the log.
- **How it showed.** At a device that held the evidence, the key suspended a laptop, and then made a quorum with four others.
- **Cause.** Only the tally of changes left convicts out.
- **Fix.** From format 5 on, a convict suspends nobody. **Still open:** its signature counts as one of a removal's quorum, and is shown as that.
- **Failed attempt.** We left convicts out of certificates too. Another tester then removed a device at "2 of 3" in two ways: a pardon made the hidden signature count, and a device of the last release counted it anyway. A removal that nobody was shown is worse than one on k valid signatures, so we undid it.
- **Test.** `TestAConvictSuspendsNobody`.
