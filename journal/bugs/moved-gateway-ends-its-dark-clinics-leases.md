# A gateway that was moved to a running machine ended its dark clinic's leases

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** At a cut-off clinic, the gateway's state was put on a spare that had been up for three days. Every computer that had restarted lapsed at once, with two days of lease left.
- **Cause.** A device ages a stored lease by its gateway's uptime, taking a new run for a later boot of the same machine.
- **Fix.** A restored voucher gives the uptime of its daemon, which holds on any machine.
- **Not fixed.** A gateway whose clock is put forward across a reboot does the same. The device sees just what it sees after a snapshot of itself, so that stays in the known issues, with the gateway that lies. So does the spare's next daemon, at a device that has not renewed since the move.
- **Cost.** A restored gateway with no battery-backed clock tells a snapshot less of the time that has passed.
- **Test.** `TestAGatewayThatIsMovedToARunningMachineEndsNoStoredLease` in `internal/core/lease`.
