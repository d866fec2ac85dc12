# A quorum approved a withdrawn change, and it was logged as cancelled

- **Found by** an independent tester (a model) of the fixes to pardons, thaws and undoing.
- **How it showed.** Three of five approved a change by its id while its cancellation waited. Each command signed nothing for it, and `approve --all` then cancelled it.
- **Cause.** A first approval opens no term if that would pass over another change, and an approval that never became a vote lapses once a cancellation waits.
- **Fix.** Approving a change that is cancelled in its place opens a term at once.
- **Cost.** What shared that entry must be signed again.
- **Test.** `TestAQuorumGetsAChangeThatIsBeingCancelled` in `internal/core/signer`.
