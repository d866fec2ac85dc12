# Retiring an admin waited behind a removal

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** Five admins approved a retirement by its id again and again while a removal waited, and it did not land.
- **Cause.** One of the five had signed the removal. Passing over a change takes five admins who never signed it (A4), and the tool asks that of removals too, so that a saved one keeps its place.
- **What was measured.** In 150 random queues of up to three waiting removals, `approve --all` landed the retirement in one round. By id, eight admins took at most three rounds in all 75 of theirs, and five stalled in 55 of 75.
- **Not changed.** This is the rule's stated cost. Approving the removal, its signers' rejection or further admins end the wait. The advice to "approve only this and then once more" does not say that it needs such admins.
- **Test.** `TestARetirementBesideAWaitingRemovalLandsOnceThatIsDecided` in `internal/core/signer`.
