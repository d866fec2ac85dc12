# The feed added a standby that had been withdrawn

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Ending a pair gave an `add-standby` action that named the gateway.

**Cause.** A withdrawal names its pair in the same field as an addition.

**Fix.** The action has no `gateway` then, as its documentation says.

**Cost.** None.

**Test.** `TestAWithdrawnStandbyHasNoGateway` in `internal/core/actions`.
