# Two minorities stopped the log

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** With two changes that each had a few backers, a change that a quorum approved never landed. Following the advice lowered its count, and the page's "Sign again" went round in circles.
- **Cause.** A vote was the only record of consent, and was lost with its entry.
- **Fix.** [Approvals that name no position](../approvals.md), and advice that names the change in the way.
- **Cost.** One more signature for each admin and change. Logs in format 3 keep the fault until they are switched.
- **Test.** `TestAnApprovedChangeLands` in `internal/core/signer`.
