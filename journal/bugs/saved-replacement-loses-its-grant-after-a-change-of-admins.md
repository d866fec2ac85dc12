# A saved replacement lost its grant after a change of admins

- **Found by** an independent tester (a model) of the core.
- **How it showed.** A fifth admin completed `add --replace` at a dark clinic. The other four withdrew unawares, and an admin was replaced. When the clinic returned the old laptop was cut off, the new one was never added, and `pending` did not show it.
- **Cause.** A rejected change is cancelled, and [owed under a new id](change-saved-out-of-sight-is-cancelled.md) if it turns out to have been saved. A replacement or a switch of format is left out instead. Once its entry was void, it was one more change that had been turned down.
- **Fix.** If the log has superseded a void entry and left such a change out, that is offered under a new id too.
- **Cost.** It needs a quorum's approval again, like any change whose entry is void. An earlier release's tool shows it only once another has proposed it.
- **Test.** `TestAReplacementThatWasSavedOutOfSightKeepsItsGrant` in `internal/core/signer`.
