# A complete order on a mixed list was refused as text

**Found by** an independent tester (a model) of the fixes to orders.

**How it showed.** A dark clinic had missed the quorum's rise to six. Five admins signed against a phone and a tablet, and a sixth against the phone. The clinic refused the phone's order, and kept the phone.

**Cause.** A fix caused it. A signature covers its whole list, and the clinic would have barred the tablet on five, so it left the line out.

**Fix.** It takes as few signatures of such a line as bar the complete order's keys, and none that would bar another: here four, beside the sixth.

**Cost.** The clinic then holds four signatures against the tablet. If the fifth signer's own tool hands it the fifth while it is still dark, it bars the tablet by the quorum that it knows. If the sixth signer is an admin whom it does not know, it takes nothing, and needs `order --key`.

**Test.** `TestACompleteOrderOnAMixedListBarsOnlyItsOwnKey`.
