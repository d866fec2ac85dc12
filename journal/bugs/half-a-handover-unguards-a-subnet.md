# Half a handover unguarded a subnet

- **Found by** an independent tester (a model) of clients and the data path, and one of upgrades and restores.
- **How it showed.** `route add NEW SUBNET` waited, and NEW was removed first. The old gateway lost the route, and a laptop then sent the scanner's records to a stranger in the clear.
- **Cause.** A handover is two edits. The one that drops the route releases the subnet, even if the other fails.
- **Fix.** `Roster.Closed` counts a subnet that a removed gateway's place holds as that gateway's vacancy, as it would be in the other order. It reads what every format since 2 records, so no entry is applied differently.
- **Cost.** The subnet is closed until the admins reassign or release it.
- **Test.** `TestASubnetThatIsHandedToARemovedGatewayStaysClosedUntilItIsReleased` in `internal/core/policy`.
