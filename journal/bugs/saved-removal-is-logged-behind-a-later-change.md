# A saved removal was logged behind a later change

- **Found by** the project's own notes, and shown on the real programs by an independent tester (a model).
- **How it showed.** A removal was saved at a cut-off clinic. Elsewhere only its proposer was known to have signed it, and a later edit was logged first.
- **Cause.** The tool left out a removal with one known backer, and asked for no denials.
- **Fix.** It keeps its place like any other change, unless all its known signers or a quorum have rejected it.
- **Cost.** Where only five admins are present and one has signed a removal alone, they must approve or reject it before anything lands. Four tests that asked for the opposite now have that admin reject it, or the others approve twice.
- **Test.** `TestALoneRemovalKeepsItsPlace` in `internal/core/signer`.
- **Also tried.** Dropping the exception alone stalled admins whose withdrawn votes no device holds. Those are still left out.
- **Still open.** A removal that is saved out of sight and then rejected by all its known signers is logged late, as in history 2812 of `TestRandomHistories`. Asking for denials there too would let a false alarm with five signers, never all at once, stop the log for good.
- **A story asked for the bug.** `TestReplacingAnAdmin` had the replacement of an admin land ahead of a removal that was saved first, at a cut-off clinic. It now checks that the replacement waits.
  The removal's one known signer then rejects it, too late, and the story goes on as before.
