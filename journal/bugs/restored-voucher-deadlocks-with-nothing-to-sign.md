# A restored voucher waited for votes that no admin could cast

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A change of admins with one old vote was saved at a restored sole voucher. Nothing may follow that until it is sealed, and the voucher sealed nothing until something followed.
A `rotate` that was begun before a restart did the same, since each later one joined it. No tunnel opened.

**Cause.** An admin counted as heard only by a new vote, so only an entry's first signers ever did.

**Fix.** Each signing command at such a voucher checks that the key has seen no newer log, sends the votes that the device lacks, and signs the daemon's challenge.
A quorum of those proves a saved entry of any age. Allowing a second `rotate` would have mended only one of the two cases.
An answer names only the votes from before its command, so races after the restore raise no doubt. The simulator's `TestRestores` showed the need for that.

**Cost.** One local call for each signing command, and one more signature at a restored voucher. The desk and agents still count only by their votes.

**Tests.** `TestAdminsWithNothingNewToSignWakeAVoucherByAttending` in `internal/core/replica`, and `voucher_restored.txtar` in `internal/people/cli`.
