# A complete order's text fails at a site that missed a retirement

- **Found by** an independent tester (a model) of the round's late fixes.
- **How it showed.** One of five signers against a thief also named a second device. A dark site that had missed an admin's retirement left that line out, and kept the thief.
- **Cause.** [A fix](text-counts-a-withdrawn-signature-after-its-admin-retires.md) caused it, by extending to retirements the rule that a site takes no signature against a device with too few.
- **Still open.** `order` now says that the text will not do at such a site, and names the signers who must add a line with `--key`. `import` gives the same advice. A file, or the text of the logged removal, also does.
- **Weighed, on paper only.** Taking the line unless it would bar the second device at the reader. A signature cannot be split, so the site would keep it against that device. It then adds to a retired admin's withdrawn signature that a neighbour holds, or to the part that a neighbour took from another text, and bars the device for good on too few. Taking part of a list failed in that way after a rise of the quorum.
- **Why the earlier fix stays.** Its bug was silent and could not be undone. This one is announced at both ends, and one more command from a signer ends it.
- **Test.** `TestASiteThatMissedARetirementStillLeavesOutAMixedList` in `internal/core/signer` is expected to fail. `order_mixed.txtar` in the commands' scripts checks the warning.
