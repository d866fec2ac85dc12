# A revived addition lost the expiry that was saved behind it

- **Found by** an independent tester (a model) of the core.
- **How it showed.** A locum's addition and the end of its access were both saved at a dark clinic. The other signers rejected the addition unawares. The log cancelled it, and held the expiry as not done. When the clinic returned the addition was revived alone, and the locum was a member for ever.
- **Cause.** Only cancelled changes were [owed again](change-saved-out-of-sight-is-cancelled.md). One that had landed without its device counted as done. A replacement that was left out and carried later lost its edits likewise.
- **Fix.** When an addition is late, the part of every accepted change that missed its device meanwhile is owed behind it under a new id. That is read from the accepted log, so it needs no more than the addition's own entry.
- **Cost.** While such an entry is held, each new head means reading the log from that addition on. If the admins have changed, each needs its own approval.
- **A mistake on the way.** At first the change was [repeated whole](late-addition-repeats-a-whole-change.md).
- **Test.** `TestADeviceThatIsAddedLateGetsTheEditsThatMissedIt` in `internal/core/signer`.
