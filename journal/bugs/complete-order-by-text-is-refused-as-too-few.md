# A complete order on a mixed list was refused as text

**Found by** an independent tester (a model) of the fixes to orders.

**How it showed.** A dark clinic had missed the quorum's rise to six. Five admins signed against a phone and a tablet, and a sixth against the phone. The clinic refused the phone's order, and kept the phone.

**Cause.** A fix caused it. A signature covers its whole list, and the clinic would have barred the tablet on five, so it left the line out.

**Still open.** The clinic leaves the line out, and says to send `order --key`. The list's own signers can now add such a signature too, on the phone alone, so those who completed the order are always enough. Once the removal is logged, its entry's votes do.

**Tried and undone.** Taking as few signatures of the line as bar the phone: four, beside the sixth. A second independent tester (a model) pasted the texts in two orders at two devices. Each took another four, and when they met both barred the tablet for good. A fixed order would not do: the clinic is then always one signature short of the quorum that it knows, and the fifth signer's tool can bring that. No rule at the reader can split a signature.

**Also undone.** Signing each device of a short list alone. A third tester (a model) found that the last release's tool shows those as separate removals, and signs them again after all have rejected the list. That removed devices for good, which is worse.

**Test.** `TestATextLeavesNoSignatureAgainstADeviceWithTooFew` in `internal/core/signer`, and `order_mixed.txtar` in the commands' scripts. `TestASiteThatKnowsTooSmallAQuorumStillLeavesOutAMixedList` is expected to fail.
