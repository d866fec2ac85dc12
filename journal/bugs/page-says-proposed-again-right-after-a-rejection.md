# The page said "proposed again" right after a rejection

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** `remove A B` waited, and A was cut off by itself. After Reject the card said that the removal was proposed again, and offered Reject once more.
- **Cause.** A rejection opposes nobody on a key that is barred, so the signatures on that key passed for new ones.
- **Fix.** Only the keys that the change would still cut off count.
- **Cost.** None.
- **Test.** `TestARejectedPairIsNotAskedForAgainByThoseWhoCutOneOff` in `internal/core/signer`.
