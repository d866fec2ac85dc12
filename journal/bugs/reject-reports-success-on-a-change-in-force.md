# A rejection reported success on a change in force

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** The change was accepted while `reject` waited at its prompt. It exited 0.
- **Cause.** It checked only before the prompt.
- **Fix.** It checks again after signing, and fails.
- **Cost.** None.
- **Test.** `TestAnAcceptedChangeIsPastRejecting` in `internal/core/signer`.
