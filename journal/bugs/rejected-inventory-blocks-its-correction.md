# A rejected inventory blocked its correction

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** The corrected inventory was refused as `oversized`, though nothing waited.
- **Cause.** The backlog counted every held change, even removals and those that nobody backed.
- **Fix.** It counts only what is backed and is no removal.
- **Cost.** None.
- **Test.** `TestARejectedChangeTakesNoRoomFromItsCorrection` in `internal/core/signer`.
