# Overlapping removals reordered saved changes

- **Found by** the notes on [an earlier fix](second-proposal-of-a-removal-reorders-saved-changes.md), and then shown by a table of overlaps.
- **How it showed.** A laptop's removal and then its successor's addition were saved at a dark clinic. Head office later removed that laptop together with another. The addition was logged first, found its name taken, and did nothing.
- **Cause.** An opener omitted a removal whose keys other carried changes remove, although a change was queued behind it. The earlier fix covered only a second proposal of the very same keys.
- **Fix.** Such a removal is carried beside the wider or narrower ones. Only a proposal of the same keys takes its place, since no entry may hold both.
- **Cost.** The entry names a key twice. An earlier release's tool still drafts the old order.
- **Test.** `TestRemovalsThatOverlapASavedOneKeepItsPlace` in `internal/core/signer`.
