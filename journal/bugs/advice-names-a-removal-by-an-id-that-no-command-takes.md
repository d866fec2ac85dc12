# Advice named a removal by an id that no command takes

- **Found by** an independent tester (a model) of the promises.
- **How it showed.** "It passes over ID" gave an id that `approve` and `reject` could not find, and advised `--undo`, which a removal refuses.
- **Cause.** It printed the change's hash, and admins know a removal by its keys.
- **Fix.** It prints that id, and advises `--undo` only for what can be undone.
- **Cost.** None.
- **Test.** `TestARemovalThatIsPassedOverIsNamedByItsID` in `internal/core/signer`.
