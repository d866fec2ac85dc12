# A harmless change on a full disk stopped a gateway

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A voucher's disk was full while a laptop got a new owner. It restarted as restored, and opened no tunnel while another voucher of three was down.

**Cause.** Every edit that could not be saved counted as a loss of access.

**Fix.** A new owner does not. Other edits still do count, even those that only grant.

**Cost.** None.

**Test.** `TestANewOwnerTakesNoAccessAway` in `internal/core/replica`.
