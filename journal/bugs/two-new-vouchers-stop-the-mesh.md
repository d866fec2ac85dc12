# Two new vouchers stopped the mesh

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Two admins each promoted a gateway that was off, and `approve --all` signed both. Leases lapsed.
- **Cause.** Each change was checked alone.
- **Fix.** A change of vouchers or a removal of one is judged by `Session.Seals`, against every set that may have to seal it: before it, after it, and with all that waits and that the admin has not rejected.
- **Cost.** A bad change of vouchers that waits must be rejected before a good one can be signed.
- **Test.** `TestTheSealsCountOnlyVouchersThatAnswer` in `internal/core/signer`.
