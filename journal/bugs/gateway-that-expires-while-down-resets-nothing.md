# A gateway that expired while it was down reset nothing

**Found by** an independent tester (a model) of the resets, as a lead.

**How it showed.** The gateway's access ended while its daemon was stopped. When it was back, a routed machine's connection stayed open, and dead.

**Cause.** After a restart an end must be prompted, and its answer draws the reset. The gate neither prompted nor answered an address that was shut out, even its own subnet's. Nor did it look again once it had synced, unless it got a lease.

**Fix.** It always reaches its own side, and looks for connections that are over when a sync ends.

**Cost.** None.

**Test.** `TestAGatewayThatExpiresWhileItIsDownResetsItsRoutedMachines`, and `TestAGatewayThatExpiresAfterARestartResetsItsRoutedMachines` for one that was back in time.
