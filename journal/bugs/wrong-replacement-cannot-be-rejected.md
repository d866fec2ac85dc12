# A wrong replacement could not be rejected

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Once the old device's separate removal was complete, `reject` of a replacement with one signature said that a quorum had signed it. `approve --all` then admitted the wrong key.
- **Cause.** The command and the page took a complete order for a decided change.
- **Fix.** `Item.Ordered`: an order decides only a plain removal. A replacement also counts as published only once an entry holds it.
- **Cost.** None.
- **Test.** `TestACompleteOrderDecidesNoReplacement` in `internal/core/signer`.
