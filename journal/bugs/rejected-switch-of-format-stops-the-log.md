# A rejected switch of format stopped the log

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** All nine rejected a `set format 3` that five had signed at different times. No change landed again.
- **Cause.** A switch cannot be cancelled, and was left out only if it also removed keys.
- **Fix.** Any switch that a quorum or all its signers have rejected is left out. If it was saved after all, the next opener carries it.
- **Cost.** None.
- **Test.** `TestARejectedSwitchOfFormatIsPassed` in `internal/core/signer`.
