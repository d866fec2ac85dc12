# A helpdesk's stalled removal was shown to no admin

- **Found by** a model that used the product as an IT lead would.
- **How it showed.** With one agent too few, the device kept its access. `pending` said that nothing waited, no webhook fired, and `approve` refused the request's id.
- **Cause.** A request enters the queue only once a quorum of agents has approved it.
- **Fix.** The daemon [reports it](../thefts-and-the-queue.md#a-stalled-request), and `approve` takes the request's id.
- **Test.** `delegate_stalled.txtar` in `internal/people/cli`.
