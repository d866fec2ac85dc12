# A gateway that was moved to a running machine ended its dark clinic's leases

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** At a cut-off clinic, the gateway's state was put on a spare that had been up for three days. Every computer that had restarted lapsed at once, with two days of lease left.
- **Cause.** A device ages a stored lease by its gateway's uptime, taking a new run for a later boot of the same machine.
- **Fix.** A voucher whose disk is restored, or is first opened over 10 minutes into a boot, counts its uptime from then, which holds on any machine. It stores that moment with its lease, and keeps to it until the machine boots again.
- **Tried first.** Keeping it only in memory. An independent tester (a model) of the fix showed that the next daemon then gave the machine's whole uptime, and lapsed a clinic whose gateway had not even moved.
- **Tried next.** Doing so only for a restored disk. Another such tester moved the disk itself, whose files are no copies, and the clinic lapsed as before.
- **And then** for every disk. A third such tester took a gateway back to the third release, which counts from the boot, and that lapsed its dark clinic. `TestOnlyADiskThatMayHaveMovedCountsFromItsArrival` covers that.
  It still does in a boot in which the disk was restored or first opened late: `TestKnownIssueAGatewayThatGoesBackAReleaseAfterALateStartEndsAStoredLease`.
- **Fixed later.** That tester also [returned from a stand-in](gateway-back-from-a-stand-in-ends-stored-leases.md) to a gateway that had stayed up.
- **Not fixed.** A gateway whose clock is put forward across a reboot does the same. The device sees just what it sees after a snapshot of itself, so that stays in the known issues, with the gateway that lies.
- **Cost.** Such a gateway with no battery-backed clock does not tell a snapshot of the time before its daemon first started.
- **Tests.** `TestAGatewayThatIsMovedToARunningMachineEndsNoStoredLease` in `internal/core/lease`, and `TestTheNextDaemonOfARestoredGatewayEndsNoStoredLease` and `TestAGatewaysDiskInARunningMachineEndsNoStoredLease` in `internal/core/replica`.
