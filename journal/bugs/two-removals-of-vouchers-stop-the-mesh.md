# Two removals of vouchers stopped the mesh

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** `remove gw2 gw3` was refused, but as two commands it was signed.
- **Cause.** Each removal was judged against the accepted vouchers alone.
- **Fix.** A change of vouchers or a removal of one is judged by `Session.Seals`, against every set that may have to seal it: before it, after it, and with all that waits and that the admin has not rejected. After a race, `approve --all` signs the first and leaves out the second.
- **Cost.** A second removal with `--stolen` that is too much only beside the first must be approved by its id, since the change does not say that it was forced.
- **Test.** `TestRemovalsOfVouchersAreJudgedTogether` in `internal/core/signer`.
