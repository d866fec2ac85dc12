# A leaver kept a device, and the approval succeeded

**Found by** a model, reading the code.

**How it showed.** It was never seen. If the removal of a device that a leaver had got meanwhile could not be made, `approve` warned and exited with 0.

**Cause.** The failure must not hold up the rest, so it was only printed. It also dropped the same removals for other leavers.

**Fix.** The command signs all that it can, and then fails with the device's name. `pending` goes on listing that device.

**Cost.** None.

**Test.** `TestADeviceThatALeaverKeepsIsAnErrorThatNamesIt` in `internal/core/signer`. No test shows the exit code, since no way was found to make that removal fail from outside.
