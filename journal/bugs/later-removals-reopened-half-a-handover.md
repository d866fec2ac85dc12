# Later removals reopened half a handover

- **Found by** an independent tester (a model) of the guards.
- **How it showed.** A subnet was handed to a gateway that had just been removed. After 260 unrelated removals, a laptop that had been off sent the scanner's records to a stranger in the clear.
- **Cause.** Only the removed gateway's place kept the subnet closed, and the log keeps 256 places. The tools' check for changes that reopen a subnet did not read places at all.
- **Fix.** From format 5 on, the log records such a subnet as a vacancy before it forgets the place. `CheckReopening` reads `Closed`, in every format.
- **Second fix.** In format 4 the state after the eviction is that of a deliberate `route remove`, and the tools could prevent it only by refusing a removal. So a device now doubts any release that it finds after missing about 100 removals, once the log has had 256. It goes on guarding that subnet as a former one.
- **Cost.** If the release was meant, such a device needs `qmesh local subnet`, which `status` prints. It saves its fence once more for every 32 removals. A device that has lost its fence has nothing to doubt.
- **Test.** `TestLaterRemovalsReopenNoSubnet`, `TestALaptopThatMissedHalfAHandoverAndManyRemovalsGoesOnGuarding` and `TestNoRangeTakesASubnetThatHalfAHandoverClosed` in `internal/core/policy`.
