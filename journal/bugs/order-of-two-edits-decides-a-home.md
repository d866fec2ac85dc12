# The order of two edits decided a device's home

- **Found by** an independent tester (a model) of concurrent changes, in a unit test.
- **How it showed.** `--join X` waited beside `--leave HOME --join Y`. The device's home became X or Y by which landed first, and no conflict was shown.
- **Cause.** A device's home is the oldest of its networks, and the merge ignores their order.
- **Fix.** The tools refuse the move while the other change waits. Admins who have not heard of the other change cannot be told.
- **Cost.** Such a move waits, or the other change is rejected.
- **Test.** `TestAMoveIsRefusedWhileAnotherChangeCouldDecideItsHome` in `signer`.
