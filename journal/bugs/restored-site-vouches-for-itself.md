# A site that was restored together vouched for itself

**Found by** reading the rule for [a restored sole voucher](restored-sole-voucher-renews-itself.md).

**How it showed.** A gateway and three of its five laptops went back to backups, as after ransomware. The gateway renewed them all without a removal that a laptop which was away still held.

**Cause.** The gateway waits for most of its devices to show that it lacks nothing. It counted devices that knew that their own disks were old.

**Fix.** A restored device says so in its answer, and counts only once every device has answered. Never counting one was tried first. A mesh that was
moved whole to new disks then stayed down until its admins signed, although no member was left that could know more.

**Cost.** After such a restore, one device that is off keeps the site waiting, until a quorum signs a change at the gateway.

**Test.** `TestASiteThatIsRestoredTogetherDoesNotVouchForItself` in `internal/core/replica`.
