# A change that was saved out of sight was cancelled

- **Found by** the project's own notes, and shown on the real programs by an independent tester (a model).
- **How it showed.** A fifth admin completed a revocation at a cut-off clinic. The other four rejected it, the log cancelled it, and the access stayed.
- **Cause.** Devices dropped the saved entry because the log held its change's id, though only as cancelled. The simulator's `never-lost` counted that as landed too.
- **Fix.** Such an entry is kept and spread, and its change is owed under a new id that every device derives alike (`chain/revival.go`). Tools sign that unasked. If the admins have changed meanwhile, it is listed for approval. The simulator now checks it.
- **Cost.** It lands behind what was logged meanwhile, as a concurrent change. A device on an earlier release drops the entry, and its tool asks for approval.
- **Test.** `TestAChangeThatWasSavedOutOfSightOutlastsItsCancellation` in `internal/core/signer`.
- **Also tried.** Considered never cancelling without denials. Four signers who regret a change would then stop the log whenever one other admin is away.
