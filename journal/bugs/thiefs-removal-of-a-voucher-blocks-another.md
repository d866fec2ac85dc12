# A stolen key's removal of one voucher blocked that of another

- **Found by** a model that looked for what one stolen admin key can do.
- **How it showed.** The key signed against one of four vouchers. `remove` then refused any other voucher, since the two removals together would stop the seals.
- **Cause.** A removal is judged beside every removal that waits, whoever has signed those.
- **A failed attempt.** Setting aside whatever has one signature let two honest admins each start a removal. Whoever joins a removal by its id is asked nothing, so that no theft waits. Both could then land and stop the log, which `TestRemovalsOfVouchersAreJudgedTogether` showed.
- **Fix.** A removal is set aside once the retirement of all its signers has two admins' approval, or the owner's.
- **Still open.** Until then a thief's signature looks like a colleague's. The admin must reject that removal, or pass `--stolen`.
- **Why someone must be refused.** Two honest admins' removals must not both land, and one signature does not show whether its key was stolen. So either the second proposer is refused, or those who join. Each admin could refuse to sign both, since two quorums share one. But a change does not say that `--stolen` forced it, and no tool of release 9ee9c0cb could mark it, so that would refuse the admins who join the removal of a stolen gateway. Refusing the proposer costs one admin one command, and never delays a theft.
- **Test.** `TestAKeyThatIsBeingRetiredBlocksNoRemovalOfAVoucher` in `internal/core/signer`.
