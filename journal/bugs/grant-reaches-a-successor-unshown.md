# A grant reached another person's laptop unshown

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** A tag for one person's laptop waited behind its replacement by another person's. No prompt showed the new laptop's access.
- **Cause.** The preview looked at the old key.
- **Fix.** The preview follows the device as the log does. If the owner changes, both changes show a conflict, and `approve --all` leaves the grant out.
- **Cost.** Such a grant is approved by id. Approvals that were given before the replacement was proposed still count.
- **Test.** `TestAGrantReachesAnotherPersonsDeviceOnlyKnowingly` in `internal/core/signer`.
