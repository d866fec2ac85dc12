# A withdrawn change blocked every reseat once undoing was gone

- **Found by** an independent tester (a model) of the fixes to the admins' commands.
- **How it showed.** A reseat had to follow a withdrawn edit, and `reject --undo` no longer got past it.
- **Cause.** An earlier fix had made `--undo` a cancellation, which works only inside one entry. A reseat adopts entries as they are.
- **Fix.** During a reseat it is the opposite change again.
- **Cost.** None.
- **Test.** `TestAReseatFollowsAWithdrawnChangeAndUndoesIt` in `internal/core/signer`.
