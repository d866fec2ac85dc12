# `pardon` and `thaw` advised `approve --all`

- **Found by** an independent tester (a model) of the log and its tools.
- **How it showed.** The runbook forbids that, since it also signs the rivals that froze the log.
- **Cause.** A thaw that met another entry got the advice for any race.
- **Fix.** In a freeze the next step is the item's id, except for a reseat.
- **Cost.** None.
- **Test.** `TestNoAdviceInAFreezeIsToApproveAll` in `internal/core/signer`.
