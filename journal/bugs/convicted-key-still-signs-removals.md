# A convicted key still suspended and removed devices

- **Found by** an independent tester (a model) of the log.
- **How it showed.** At a device that held the evidence, the key suspended a laptop, and then made a quorum with four others.
- **Cause.** Only the tally of changes left convicts out.
- **Fix.** A conviction works as a withdrawal. Each later signature says that the convict has withdrawn, which every release obeys and no pardon undoes. The convict's tool signs no order. Devices also drop its signatures, and it suspends nobody.
- **Cost.** During a freeze a removal takes k other admins, if there are as many. A quorum whose signers had all not heard of the conviction still stands. In a log of format 4, a device of 66a9f5b0 still counts the convict. The others obey any order that it completes, so all bar the same keys, but only it suspends on the convict's word.
- **Failed attempt.** We first only left convicts out of certificates. Another tester then removed a device at "2 of 3" in two ways: a pardon made the hidden signature count, and a device of the last release counted it anyway.
- **Test.** `TestAConvictsSignatureCountsTowardsNoRemoval` and `TestAConvictSuspendsNobody`. `TestAHalfUpgradedMeshBarsTheSameKeysBesideAConvict` runs both releases.
