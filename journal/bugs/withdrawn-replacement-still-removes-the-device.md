# A withdrawn replacement still removed the device

- **Found by** an independent tester (a model) of removals.
- **How it showed.** One admin proposed a laptop's removal, and three approved its replacement. All four took that back. Two later signatures then removed the laptop for good.
- **Cause.** The three admins' tools had also voted for the plain removal, unasked. `reject` took that vote for a wish to remove the laptop anyway, and kept the signature.
- **Fix.** For an admin who backed the replacement, only an approval in its record counts as that wish.
- **Cost.** An admin who approved both, and then lost its record, takes back both by rejecting the replacement.
- **Test.** `TestRejectingAReplacementTakesBackItsRemovalBesideAnothers`.
