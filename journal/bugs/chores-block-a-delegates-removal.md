# Chores blocked the helpdesk's removal

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** With 16 requests queued, a theft's removal was over the quota.
- **Cause.** All requests shared one quota.
- **Fix.** Removals have their own.
- **Cost.** Up to 32 open requests for each delegate.
- **Test.** `TestADelegateCannotFloodTheBoard` in `internal/core/delegation`.
