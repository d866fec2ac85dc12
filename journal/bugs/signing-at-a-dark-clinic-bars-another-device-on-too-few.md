# Signing at a dark clinic barred another device on too few signatures

- **Found by** an independent tester (a model) of changes of admins.
- **How it showed.** A clinic had missed the quorum's rise to six. Five admins had signed against a PC at head office, and then removed a thief at the clinic. That barred the PC there for good.
- **Cause.** Every command handed the device all the orders in the admin's record, however far behind it was.
- **Fix.** A device that is behind what the admin has seen gets an order that is dated later, or has no date, only if the owner names that removal there. `approve --all` leaves it out, and says why.
- **Cost.** The record does not say whether the quorum rose, and a new field would shut out the third release's tool, so this holds at any device that is behind. Admins who name the removal there still bar it by the quorum that the device knows.
- **Test.** `TestSigningAtASiteThatIsBehindBarsOnlyWhatWasAskedFor` in `internal/core/signer`.
