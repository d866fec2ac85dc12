# The simulator exempted removals from `in-order` and `never-lost`

- **Found by** a reading of the oracle.
- **How it showed.** It did not: a saved removal could be logged late, or lost with its only disk, and no seed would fail.
- **Cause.** The oracle excused what the tool once did with [a lone removal](saved-removal-is-logged-behind-a-later-change.md), and looked a removal up by an id that it need not land under.
- **Fix.** A removal's place is where the log removes its keys, and it is held to both checks. Only one that a signer of its entry has rejected is exempt, as an independent tester (a model) narrowed it. Without that, one of 2,600 runs failed, by the known issue of a saved change that its signers reject.
- **Still exempt.** A removal that is queued again behind a rival chain may land in its first, earlier place.
- **A wrong exemption.** Another admin's proposal of the same removal was allowed anywhere in its entry. That [hid a bug](second-proposal-of-a-removal-reorders-saved-changes.md), and is gone.
- **Cost.** None.
- **Test.** `TestSeeds` in `internal/proof/sim`.
