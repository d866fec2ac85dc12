# A gateway that returned from a stand-in ended stored leases

- **Found by** an independent tester (a model) of the faults that the project had admitted.
- **How it showed.** A gateway stayed up while a spare stood in for it. Once it was back, computers that restarted at the dark clinic lost two days of lease.
- **Cause.** A device took the whole uptime of another run to have passed since the spare's reading.
- **Fix.** A reading also says how long the daemon has served, and only that counts between runs. It goes in the nanoseconds of the uptime, so that earlier releases still read the message.
- **Cost.** A gateway with no battery that has rebooted, and has restarted its daemon since, tells a snapshot only of the time since that restart.
- **Tests.** `TestAGatewayThatReturnsFromAStandInEndsNoStoredLease` and `TestARebootedGatewayWithNoBatteryAgesASnapshotsLease` in `internal/core/lease`.
