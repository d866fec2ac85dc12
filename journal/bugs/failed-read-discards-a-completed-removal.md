# A failed read discarded a completed removal

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A quorum removed a laptop at a dark gateway whose disk could not be read. The disk and the uplink came back, and other sites went on serving the thief.

**Cause.** The daemon reloaded its state from the disk, and carried over the bar without its order.

**Fix.** It carries over everything that waited: orders, votes, approvals and withdrawals.

**Cost.** None.

**Test.** `TestAnOrderThatCameDuringAFailedReadIsKept` in `internal/device/daemon`.
