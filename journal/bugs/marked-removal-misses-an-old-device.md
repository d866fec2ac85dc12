# A recovered key's removal missed a device of the second release

- **Found by** an independent tester (a model) of [the mark in older formats](older-backup-misses-the-recovered-mark.md), which caused it.
- **How it showed.** After an upgrade, the keys ran `recover` and removed a thief. A laptop that had been off, on the second release, returned and never dropped it.
- **Cause.** A vote's order signs its `Heard` too, and that release cannot read an order with one.
- **Fix.** A vote that signs an order of format 3 has no mark in its `Heard`. Format 5 keeps the mark among the denials, which no order signs.
- **Test.** `TestTheMarkOfARecoveryIsInNoOrderThatTheFirstReleasesMustRead` in `signer`.
