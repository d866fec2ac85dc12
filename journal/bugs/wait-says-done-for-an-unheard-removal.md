# `--wait` said done for a removal that nobody had heard

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** The deciding admin signed at a laptop whose daemon was stopped or dark. The command gave `done` and 0 at once, and the thief still connected 31 s later.

**Cause.** `cut-off` meant only that the local ledger barred the key.

**Fix.** The stage is `unconfirmed` until a quorum of vouchers shows the bar. A sole voucher needs the word of one other device. See [the design](../other-devices-word.md).

**Cost.** One round trip to the vouchers. With most of them out of reach, the command exits with 3, though every device in reach has cut the thief off.

**Test.** `TestARemovalIsDoneOnlyOnTheWordOfOthers` in `internal/people/outcome`, `TestAMemberIsBarringOnlyOnceItHoldsTheOrder` in `internal/core/replica`, and `scripting_unconfirmed.txtar`.
