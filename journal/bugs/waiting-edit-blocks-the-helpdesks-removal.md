# A waiting edit blocked the helpdesk's removal

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** One admin had proposed an expiry for a laptop, and the helpdesk could not remove it.
- **Cause.** A removal yielded to every waiting change that named the device.
- **Fix.** Of edits, it yields only to one that would make the device a gateway.
- **Cost.** None.
- **Test.** `TestAWaitingEditDoesNotHoldUpADelegatesRemoval` in `internal/core/signer`.
