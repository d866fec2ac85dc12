# A convicted key still suspended and removed devices

- **Found by** an independent tester (a model) of the log.
- **How it showed.** At a device that held the evidence, the key suspended a laptop, and then made a quorum with four others.
- **Cause.** Only the tally of changes left convicts out.
- **Fix.** From format 4 on, a device counts no convict towards a suspension or a certificate of its own making, unless the other admins are no quorum. It still obeys a whole certificate or a saved entry, which may predate the evidence.
- **Cost.** In a freeze a removal needs one more admin. A pardon makes the signature count again.
- **Test.** `TestAConvictsSignatureCountsOnlyIfTheOthersAreNoQuorum`.
