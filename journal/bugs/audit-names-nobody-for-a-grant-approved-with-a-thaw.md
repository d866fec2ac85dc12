# The audit named nobody for a grant that was approved with a thaw

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** A grant got its quorum in the thaw's own entry. Every voucher's CSV gave it no signers, even where it was signed.
- **Cause.** The note of a change's first quorum was deleted once that entry was accepted, and a change in a thaw with no note is taken to be carried.
- **Fix.** A device that held the thaw before it had its quorum keeps the note. One that got it whole may have missed an earlier quorum, and still names nobody.
- **Cost.** One note for each change that a thaw decides.
- **Test.** `TestAChangeThatAThawDecidesHasItsVotersWhereTheyWereSeen` in `internal/core/account`.
