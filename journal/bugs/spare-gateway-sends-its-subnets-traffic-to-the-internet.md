# A spare gateway sent its subnet's traffic to the internet

**Found by** an independent tester (a model) of upgrades and restores in a clinic.

**How it shows.** A spare with the old gateway's address forwards what routed machines send to the mesh by its default route until it is added, and redirects them to the router for 5 minutes more.

**Cause.** A device that awaits admission has no log, and its invitation names no range.

**Fix.** The ranges follow the invitation on its line. The second and third releases pass over what follows a checksum, where they would refuse another field. `join` saves the ranges, and a daemon on TUN guards them from its first start.

**Cost.** About 25 more characters. The first release refuses the line unless its end is left off.

**Test.** `TestASpareGuardsTheMeshsRangesBeforeItIsAdded`.

**Tried, or left.** Guarding the default range would be wrong just where an organisation has chosen another because it uses that one. Hiding the ranges among a voucher's addresses would suit every release, and put them
in `identity`, but an earlier release could then give one to a phone as its endpoint.

**Second fix.** A device that knows no range now guards the default ones after all. Where that is wrong it costs those addresses until the device holds the log, and where it is right it stops a leak.
`TestAGatewayWithOnlyItsIdentityGuardsTheUsualRanges` shows it. Putting the ranges after the identity's checksum was tried on paper: only the command line passes over such an ending, so the third release could not open the file.
A range that the founder chose stays open: `TestKnownAGatewayWithOnlyItsIdentityForwardsAChosenRangeInTheClear`.

**Last fix.** What was left open is closed, and [the guess is gone](../no-guesses.md), with the tests that showed it.
