# The prompt for 1,000 changes took a minute

- **Found by** a developer (a model), with `BenchmarkTheftBehindAQueue`.
- **How it showed.** Among 9,800 devices and 140 pairs with the same subnet, `approve --all` took 53 to 70 s.
- **Cause.** For each change of a route or a rule, the preview worked out what every clinic's addresses mean to every kind of device, before and after.
- **Fix.** It first finds the subnets and networks that differ, and compares only the devices that have business with those. The command takes 12 s. Most of the rest is applying each change, and one look at each member.
- **Cost.** None.
- **Tests.** `TestAChangeAtOneClinicComparesOnlyItsDevices` in `internal/core/policy`. `TestMovesLeavesOutOnlyDevicesForWhichNothingMoves` checks the result against comparing every device, and held for 60,000 random changes.
