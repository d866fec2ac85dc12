# A gateway that was moved to a running machine ended its dark clinic's leases

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** At a cut-off clinic, the gateway's state was put on a spare that had been up for three days. Every computer that had restarted lapsed at once, with two days of lease left.
- **Cause.** A device ages a stored lease by its gateway's uptime, taking a new run for a later boot of the same machine.
- **Fix.** A restored voucher counts its uptime from the restore, which holds on any machine. It stores that moment, and keeps to it until the machine boots again.
- **Tried first.** Keeping it only in memory. An independent tester (a model) of the fix showed that the next daemon then gave the machine's whole uptime, and lapsed a clinic whose gateway had not even moved.
- **Not fixed.** A gateway whose clock is put forward across a reboot does the same. The device sees just what it sees after a snapshot of itself, so that stays in the known issues, with the gateway that lies.
- **Cost.** A restored gateway with no battery-backed clock tells a snapshot less of the time that has passed.
- **Tests.** `TestAGatewayThatIsMovedToARunningMachineEndsNoStoredLease` in `internal/core/lease`, and `TestTheNextDaemonOfARestoredGatewayEndsNoStoredLease` in `internal/core/replica`.
