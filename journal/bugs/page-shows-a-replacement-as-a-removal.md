# A replacement looked like a finished removal

**Found by** an independent tester (a model) of the approval page.

**How it showed.** With the old phone removed, the card was green, had no Reject, and its one button admitted the new device. Before that it counted the signatures on the removal, and not on the grant.

**Cause.** Any change that removes a device was laid out as a removal.

**Fix.** Only a change that does nothing else is. A replacement shows its own count, its access, "Approve" and Reject, with the removal's count on a line of its own.

**Cost.** None.

**Test.** `TestAReplacementShowsItsGrantItsOwnCountAndReject` in `internal/people/desk/wallet`.
