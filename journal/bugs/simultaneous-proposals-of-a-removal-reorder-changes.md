# Two proposals of a removal in one millisecond reordered saved changes

- **Found by** the simulator, in one run of 39,000 (`in-order`).
- **How it showed.** A change that was saved behind a removal was logged ahead of another admin's proposal of that removal.
- **Cause.** An opener kept the other proposal if it was no later. Equal times settle no order.
- **Fix.** It must be earlier.
- **Cost.** None.
- **Test.** `TestProposalsOfOneRemovalInTheSameMillisecondKeepTheSavedOrder` in `internal/core/signer`.
