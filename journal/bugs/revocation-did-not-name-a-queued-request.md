# A revocation did not name the request that lands ahead of it

- **Found by** a model that looked for what a stolen helpdesk key can do.
- **How it showed.** The agents saved a thief's addition while the vouchers were slow. The admins revoked the delegate, and the device joined all the same. Only the digest had said that it would.
- **Why it must land.** The request had its quorum of votes before the revocation was made. A saved change is never lost or reordered, and release 9ee9c0cb applies it as written, so voiding it here would fork the membership. At a device that has not seen the seal yet, it also looks just like a request that is logged, whose devices a revocation leaves in.
- **Fix.** `delegate remove` names each such request, with the command that removes the keys which it adds. That order takes effect ahead of the queue, so those devices never connect.
- **Cost.** None. An admin who ignores the advice still gets the device.
- **Test.** `TestARevocationNamesAQueuedRequestAndARemovalKeepsItsDeviceOut` in `internal/core/signer`.
