# A reseat after a restore was refused at every device

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** Of three vouchers one was destroyed and one restored. `reseat` with the two that were left was refused everywhere, and the mesh lapsed.

**Cause.** [An earlier fix](restored-gateway-and-one-that-was-off-renew-a-removed-laptop.md), which was never released. A restored sealer answered no question, so the others took it for dead, while it counted itself towards the old quorum.

**Fix.** It answers with a standing that confirms nobody. The tools count it in the new set and not in the old, and `status` names it and the way out.

**Cost.** `status --json` has two new fields, `restored` and `recovering`.

**Test.** `TestARestoredVoucherAndOneThatWasOffAreNoQuorum`.
