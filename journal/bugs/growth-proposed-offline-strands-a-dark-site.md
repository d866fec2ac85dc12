# In format 4, a growth that was proposed offline stranded a dark site

- **Found by** an independent tester (a model) of these fixes.
- **How it showed.** Nobody was refused or told of a closing, and a dark voucher's removal then stood only there.
- **Cause.** Only a connected proposer asked the vouchers.
- **Fix.** Every signer is told, and each connected one asks them, unless the change was forced. The approval page and offline signers still cannot ask.
- **Test.** `TestEveryApproverIsToldOfAGrowthThatClosesAQuorumInFormat4` shows that an approver reaches the check.
