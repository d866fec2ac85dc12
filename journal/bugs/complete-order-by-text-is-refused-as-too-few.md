# A complete order on a mixed list was refused as text

**Found by** an independent tester (a model) of the fixes to orders.

**How it showed.** A dark clinic had missed the quorum's rise to six. Five admins signed against a phone and a tablet, and a sixth against the phone. The clinic refused the phone's order, and kept the phone.

**Cause.** A fix caused it. A signature covers its whole list, and the clinic would have barred the tablet on five, so it left the line out.

**Fixed for short lists.** Once the admins have changed, a tool that signs against up to 8 devices also signs against each alone, and a text takes those signatures. That costs two more signatures for each device, so longer lists go without. `TestASiteThatMissedARiseObeysATextForOneDeviceOfAShortList` shows it.

**Still open** for longer lists, earlier tools, and lists that were signed before the change. The clinic leaves the line out, and says to send `order --key`. The list's own signers can now add such a signature too, on the phone alone, so those who completed the order are always enough. Once the removal is logged, its entry's votes do.

**Tried and undone.** Taking as few signatures of the line as bar the phone: four, beside the sixth. A second independent tester (a model) pasted the texts in two orders at two devices. Each took another four, and when they met both barred the tablet for good. A fixed order would not do: the clinic is then always one signature short of the quorum that it knows, and the fifth signer's tool can bring that. No rule at the reader can split a signature.

**Test.** `TestATextLeavesNoSignatureAgainstADeviceWithTooFew` in `internal/core/signer`, and `order_mixed.txtar` in the commands' scripts. `TestASiteThatKnowsTooSmallAQuorumStillLeavesOutAMixedList` is expected to fail.
