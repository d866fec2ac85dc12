# A refused grant landed once the quorum fell

- **Found by** a model that tested the real programs.
- **How it showed.** A grant had three approvals of the four that it needed. The quorum later fell to three. The approvers' agents, or their next unrelated commands, then decided the grant with nobody asked.
- **Cause.** The ledger counts no approval towards a smaller quorum than its admin knew. But each key signed its standing approvals again under the new quorum, and a test asked for that.
- **Fix.** An approval of an undecided change lapses in its key when the quorum falls below the one that it names. The key neither approves nor votes for the change until its owner approves it again. `pending` names those admins, and no longer counts them.
- **Cost.** What is undecided when the quorum falls needs its approvals again.
- **Tests.** `TestNoOtherCommandDecidesARefusedGrantOnceTheQuorumFalls` in `internal/core/signer`. `TestALowerQuorumAsksEachApproverAgain` replaces the test that asked for the opposite.
