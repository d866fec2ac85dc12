# The account of a removal hid its delegate

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** The record of a helpdesk's removal credited five admins who were never asked. While a proposal waited, a delegate cut off three laptops, and the digest said "no delegate changed anything".
- **Cause.** The account of a removal had no place for a delegate, and the digest read only the log.
- **Fix.** The account names the delegate, logged or not. The record shows it, and the digest lists the removals that are in force ahead of the log.
- **Cost.** None.
- **Test.** `TestARecordNamesTheDelegateThatDecided` in `internal/device/incident`, and `digest_unlogged.txtar` in `internal/people/cli`.
