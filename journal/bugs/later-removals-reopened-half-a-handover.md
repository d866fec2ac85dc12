# Later removals reopened half a handover

- **Found by** an independent tester (a model) of the guards.
- **How it showed.** A subnet was handed to a gateway that had just been removed. After 260 unrelated removals, a laptop that had been off sent the scanner's records to a stranger in the clear.
- **Cause.** Only the removed gateway's place kept the subnet closed, and the log keeps 256 places. The tools' check for changes that reopen a subnet did not read places at all.
- **Fix.** From format 5 on, the log records such a subnet as a vacancy before it forgets the place. `CheckReopening` reads `Closed`, in every format.
- **Cost.** None. Format 4 stays open to this: its state after the eviction is that of a deliberate `route remove`, and the tools could prevent it only by refusing a removal.
- **Test.** `TestLaterRemovalsReopenNoSubnet` and `TestNoRangeTakesASubnetThatHalfAHandoverClosed` in `internal/core/policy`.
