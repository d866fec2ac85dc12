# A removal that a quorum had rejected kept its alarm on

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `pending` showed nothing, while `status` and `qmesh_waiting_removals` said that a removal waited.

**Cause.** They counted any key with a signature.

**Fix.** They count only what a waiting item would cut off.

**Cost.** While a removal has a signature, `status` reads the queue twice.

**Test.** `TestARemovalThatAQuorumRejectedNoLongerWaits` in `internal/core/signer`.
