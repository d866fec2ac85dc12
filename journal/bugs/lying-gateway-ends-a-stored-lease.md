# A lying gateway can end a stored lease early (open)

**Found by** a model. A device at a cut-off site restarts, and its gateway says that more than a lease has passed. It lapses, and keeps only its tunnels to vouchers.

**Cause.** A device that boots from a backup may have the backup's time on its clock, so it asks the vouchers that it reaches how much time has passed. At a cut-off site that is one.

**Why it stays.** The device sees the same disk, clock and messages as in `TestAGrantorAgesALeaseFromABackup`, where the gateway is honest and the lease has run out.
Any rule that keeps the lease here keeps it there, and lets a removed device in past the lease. So it takes the answer that closes tunnels.

**Test.** `TestKnownIssueALyingGatewayEndsAStoredLease`.
