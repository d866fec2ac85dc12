# `route remove` was logged against a replaced namesake

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** For a gateway that had been replaced under its own name, a mistyped subnet was signed and logged against the removed key, and the route stayed.

**Cause.** The search fell back to the namesake whenever the member lacked the subnet.

**Fix.** A namesake is meant only if it left that subnet closed. Otherwise the member is, and [the rule for revocations](revocation-is-signed-and-logged-and-the-access-stays.md) refuses.

**Cost.** A namesake that was removed in format 1 must be named by its key.

**Test.** `admin_revoking.txtar` in the commands' scripts.
