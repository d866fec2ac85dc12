# A lent gateway misleads a laptop that was off

- **Found by** an independent tester (a model) of the last fixes.
- **How it showed.** While a laptop was off, its clinic's former gateway joined and left a clinic that had had the same numbers. If the laptop's subnet had moved, the laptop sent there in the clear. If it had been released and the network renamed, the laptop lost its own LAN.
- **Cause,** from reading. `firstLeft` takes that other clinic's alias for this subnet's.
- **Fix.** The guess is gone. [Format 6](../format-6.md) follows each subnet by an id, and under an older log a device keeps guarding whatever it once knew.
- **Tests.** `TestALentGatewayMisleadsNoLaptopThatWasOff` in `e2e/guards`, and `histories_test.go` in `internal/core/policy`.
