# `--json` omitted a signer of a removal

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** An admin with an agent signed a removal. The text counted that signature, and the JSON did not.

**Cause.** The JSON gave the votes on the entry, and not the signatures on the order.

**Fix.** It gives the order's, where that decides the change.

**Cost.** None.

**Test.** `TestARemovalsSignersAreThoseOfItsOrder` in `internal/people/outcome`.
