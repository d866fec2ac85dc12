# A reseat that named a restored voucher was saved and never sealed

**Found by** a second independent tester (a model) of the fixes for restores.

**How it showed.** A reseat to three, of whom one was restored and one off, passed the tool's check. The mesh stayed lapsed.

**Cause.** [An earlier fix](reseat-after-a-restore-is-refused-at-every-device.md), never released, counted the restored one like any other. But of three it waits for both others, in a new set too.

**Fix.** The tool asks for as many as that voucher will wait for, by the same function.

**Cost.** Such a reseat is refused until the third is up, or is left out.

**Test.** `TestAReseatToThreeWithARestoredVoucherNeedsThemAll`.

Still open: a daemon on an earlier release counts the restored voucher towards the old quorum, and refuses the reseat. No answer makes it count that voucher in the new set only. `status` on upgraded devices says to run the reseat there.
