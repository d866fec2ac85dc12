# A rejection that came too late stopped a key from carrying a complete removal

- **Found by** the simulator, in one run of 39,000 (`in-order`).
- **How it showed.** An admin rejected a removal whose order was complete, and then signed at a device that lacked it. The change that had been saved behind the removal was logged ahead of it, and the key handed that device no order.
- **Cause.** The rejection withdrew nothing, and still struck the approval from the admin's record.
- **Fix.** Rejecting a removal that the device has already obeyed changes nothing.
- **Tried first.** Having an opener look for such removals in the admin's record too. That mended the order of the one run, and still handed over no order. Then judging "too late" by the tool's own copy of the ledger, which holds the very signatures that the admin is taking back: `TestARenewalCompletesNothingThatIsBeingRejected` failed.
- **Cost.** None.
- **Test.** `TestARemovalThatIsRejectedTooLateKeepsItsPlace` in `internal/core/signer`.
