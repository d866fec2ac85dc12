# A switch from format 1 raised the alarm for a theft

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** While `set format 3` waited, `status` said that a removal did.

**Cause.** The switch bars the WireGuard keys of devices that were removed long ago, and those were counted.

**Fix.** `Item.CutsOff` leaves them out, for the status, the webhooks and the page.

**Cost.** None.

**Test.** `TestASwitchOfFormatIsNoTheft` in `internal/core/signer`.
