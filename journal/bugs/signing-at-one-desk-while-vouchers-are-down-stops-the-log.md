# Signing at one desk while the vouchers were down stopped the log

- **Found by** an independent tester (a model) of freezes and reseats.
- **How it showed.** A change was passed over, and then approved after all. No reseat could be had, even with `--vouchers-destroyed`.
- **Cause.** The opener that passed it over had five votes and too few denials. Only votes counted towards disproving it, so it seemed that it might be saved. A random test then showed a second way: a change of mind revived a vote on the rival of a saved entry.
- **Fix.** An opener is also disproved once the admins who are left, and the liars, could not give the denials that it lacks. A vote is not made again on the rival of a saved entry.
- **Cost.** Such a reseat still takes `--vouchers-destroyed`: two liars could have completed an entry with four votes.
- **Test.** `TestPassingAChangeOverLeavesAReseatPossible`, `TestOneDeskSavesNoRivals` in `internal/core/signer`.
- **Also tried.** The report blamed two saved rivals, but its sequence saves only one.
