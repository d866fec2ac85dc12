# A slow clock at `recover` let one admin fork the log

- **Found by** an independent tester (a model) of the second fixes to restores.
- **How it showed.** An entry that was older than the recovery ended its mark. That admin then helped to prove a restored voucher.
- **Cause.** A fix had made the mark end with any accepted entry that is dated later.
- **Fix.** It also needs an accepted vote that the key has cast since.
- **Still open.** With that slow clock, a new vote for an older entry still ends the mark.
- **Cost.** The mark lasts until that admin votes for a change that lands.
- **Test.** `TestOnlyAnEntryFromAfterARecoveryEndsIt` in `internal/core/signer`.
