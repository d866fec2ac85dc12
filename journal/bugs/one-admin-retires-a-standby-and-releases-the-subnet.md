# One admin retired a standby, and its subnet was released

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** An admin proposed a gateway's replacement, and then `route remove` for its standby. The approvers read that the standby retires. The subnet was released, and a laptop reached a stranger at that address in the clear.
- **Cause.** The command marked a retirement by the proposer's own view, in which the undecided replacement had promoted the standby.
- **Fix.** A device counts as a standby until its promotion is accepted.
- **Cost.** To withdraw the subnet from a promoted standby, wait until the promotion is accepted.
- **Test.** `admin_gateways.txtar` in `internal/people/cli`.
