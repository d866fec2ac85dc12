# An admin at a computer that awaited admission was told that no voucher answered

**Found by** an independent tester (a model) of the manual.

**How it shows.** Approving `voucher add` there failed, and blamed gateways that were up. `hub add --all` meanwhile advised proposing the change that waited.

**Cause.** No voucher answers such a computer's roll call. The hubs' check did not look at the changes that wait.

**Fix.** An approver there relies on the proposer's check, as one with no daemon does. A proposer is sent to a member. `hub add` says that the change waits.

**Cost.** That approval is not checked against the vouchers a second time.

**Test.** `advice_while_waiting.txtar`.
