# Removing a voucher while another was down stopped the mesh

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** With one of three vouchers down, `remove` of a second was signed with no `--stolen`. Leases lapsed.
- **Cause.** A removal's check counted seats, and asked nobody.
- **Fix.** A change of vouchers or a removal of one is judged by `Session.Seals`, against every set that may have to seal it: before it, after it, and with all that waits and that the admin has not rejected. The proposer asks which of them answer.
- **Cost.** Removing a voucher without `--stolen` takes a round trip to the others, and is refused at a cut-off site. Approvers do not ask, so that no cut-off waits.
- **Test.** `TestTheSealsCountOnlyVouchersThatAnswer` in `internal/core/signer`.
