# A suspended laptop's own connections hung for good

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** After a false alarm, programs waited on connections whose other ends had been aborted.

**Cause.** A device asked only whether the other end was gone.

**Fix.** It also ends its connections when it is itself suspended or expired.

**Cost.** None.

**Test.** `TestADeviceThatIsSuspendedEndsItsOwnConnections`.
