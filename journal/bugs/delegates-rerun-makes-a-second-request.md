# The helpdesk's rerun made a second request

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** With `--expires 14d`, the rerun failed and the digest counted two additions.
- **Cause.** The expiry had moved on with the clock.
- **Fix.** The comparison allows for that.
- **Cost.** None.
- **Test.** `TestARerunWithATimeFromNowIsTheSameRequest` in `internal/core/signer`.
