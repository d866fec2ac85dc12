# A second tap destroyed the key that the desk had paired with

**Found by** an independent tester (a model) of the approval page.

**How it showed.** After a lost reply to the pairing, another tap made a new key, and the link was spent.

**Cause.** Each tap made a key and then paired it.

**Fix.** One link makes one key. The page then repeats the pairing by itself until the desk has it.

**Cost.** None.

**Test.** `TestPairingOutlastsALostReplyAndASecondTap` in `e2e`.
