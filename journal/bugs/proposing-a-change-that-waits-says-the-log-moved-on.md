# Proposing a change that already waited failed with "the log moved on"

- **Found by** an independent tester (a model) of [an earlier fix](proposal-vanishes-at-the-prompt.md), in 6 of 12 random runs. No release had it.
- **How it showed.** An admin ran the command for a change that waited in one entry with others. It failed though nothing had moved, and so did each repeat.
- **Cause.** A first approval of part of an entry casts no vote, by design, and a second passes over the rest. The command took every proposal without a vote for one that waited nowhere. It threw the approval away, so there was never a second.
- **Fix.** It fails only if no entry that the other admins can see holds the change. Otherwise it does what `approve` does, and says who has signed.
- **Cost.** None.
- **Test.** `TestProposingAChangeThatSharesItsEntryJoinsIt` in `internal/people/cli`. The tester's random runs no longer show it.
