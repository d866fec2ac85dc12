# A lowering that was saved with another change still could not be thawed

- **Found by** an independent tester (a model) of the fixes to pardons, thaws and undoing.
- **How it showed.** The entry that lowers a raised quorum also held an ordinary change, and the vouchers would not seal it in a freeze.
- **Cause.** The first fix let through only an entry that does nothing else.
- **Fix.** Any saved entry that lowers such a quorum is sealed.
- **Cost.** The changes that were saved with it or ahead of it take effect during the freeze. A thaw would have had to keep them.
- **Test.** `TestAThawNeedsNoConvictOnceTheLowerQuorumIsSaved` in `internal/core/signer`.
