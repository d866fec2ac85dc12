# A recovered key froze the log by approving a colleague's change

- **Found by** a model that tested the limits on the real programs.
- **How it showed.** An admin proposed edits at a laptop that was then switched off, and the key was restored from a backup. After `recover`, the admin approved a colleague's change, which the others could have landed alone. The log froze when the laptop returned.
- **Cause.** An approval also cast a vote, in a slot that the key had used and forgotten.
- **Fix.** Unless every device answers `recover`, the key signs approvals and orders, which name no slot, and casts no vote. Its agent casts none either. That ends when its owner proposes a change, and the prompt warns of it.
- **Where it votes all the same.** In a thaw or a reseat, where the quorum is every admin, while a restored voucher waits for the key, and on an entry that another recovered key has voted for. Our first version lacked the last two, and stalled the tests of restores and of upgrades, in which every key is recovered.
- **What was not enough.** Waiting for one newer entry passes one forgotten slot, and a queue of two defeats it. At first a second `approve` also ended the wait. A tester (a model) froze the log by following the tool's own advice to approve again.
- **Cost.** A bare quorum that includes the key lands nothing until that admin has proposed something, such as `qmesh rotate`. The last release's tool ignores the mark.
- **Still open.** A vote that is needed can still be a second one, and so can any vote of a recovered desk. A key would be safe once the others had an opener accepted in a term far above any that it can have used. That needs a way to ask them for one, and is not built.
- **Tests.** `TestARecoveredKeyApprovesAndLeavesTheVotesToTheOthers` and the next, in `internal/core/signer`. `TestKnownIssueARecoveredKeyThatMustVoteCanSignTwice` shows what is left.
