# A daemon whose log nobody read kept serving a removed device

**Found by** an independent tester (a model) of crashes and hangs. With standard error unread, a change of MTU hung the control plane. Open tunnels went on, and `qmesh status` hung.

**Cause.** Routes log under the port's lock, which every order needs. Tunnels take no lock, and nor did the call that tells a command that the daemon is alive.

**Fix.** The log goes through a spool that never waits. For any other cause, the daemon takes its own pulse through the replica, the port and the links. A pulse that takes 15 s counts as a sleep,
which closes the gate until the device has synced. Commands wait for the same pulse, so they give up.

**Cost.** Past 1 MiB an unread log loses lines, and says how many. A daemon that holds one of those locks for 15 s drops its tunnels.

**Tests.** `TestASpoolOutlastsAReaderThatStops`, `TestADaemonRunsOnWhateverBecomesOfItsLog`, `TestAStalledDaemonClosesItsGateUntilItRunsAgain` and `TestAStuckDaemonEndsACall`.
