# A lent gateway misleads a laptop that was off

- **Found by** an independent tester (a model) of the last fixes.
- **How it showed.** While a laptop was off, its clinic's former gateway joined and left a clinic that had had the same numbers. If the laptop's subnet had moved, the laptop sent there in the clear. If it had been released and the network renamed, the laptop lost its own LAN.
- **Cause,** from reading. `firstLeft` takes that other clinic's alias for this subnet's.
- **Still open.** No fix was tried. The lost LAN is new with [the fix for moved subnets](laptop-that-was-off-unguards-a-subnet-that-moved.md), which stays because the leak that it ended was worse.
- **Tests.** `old-gateway-lent-to-another-clinic-unguards-a-subnet.py` and `lent-gateway-costs-a-laptop-its-released-lan.py` in `e2e/known/testdata/gateway`.
