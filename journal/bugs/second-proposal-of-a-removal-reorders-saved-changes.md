# A second proposal of a removal reordered saved changes

- **Found by** an independent tester (a model) of the round's late fixes.
- **How it showed.** A router's removal and then the move of its subnet were saved at a dark clinic. Another admin proposed that removal later. The move was logged first, did nothing, and left the subnet closed.
- **Cause.** An opener carries one proposal of a removal and omits the rest. It kept its proposer's own, which stands by its later time, and omitted the one that the move was queued behind. The simulator's oracle excused this.
- **Fix.** The tool carries the proposal that another change is queued behind, unless one that it carries is saved or no later. The oracle's exemption is gone.
- **Tried first.** Sorting the later proposal by the earlier one's time. It changed nothing, because the order of carried changes comes from the listed entries (A4).
- **Also tried.** Carrying the earlier removal beside a wider one too. In history 21 of `TestAnyFiveApprovalsLandAChange` the entry then repeated a removal, and nobody could sign it. [Overlapping removals](overlapping-removals-reorder-saved-changes.md) were mended apart.
- **Cost.** The log shows the earlier proposal's reason. A proposal that was a false alarm is still omitted, and an earlier release's tool still drafts the old order.
- **Test.** `TestALaterProposalOfARemovalTakesTheSavedOnesPlace` in `internal/core/signer`, and `in-order` in the simulator.
