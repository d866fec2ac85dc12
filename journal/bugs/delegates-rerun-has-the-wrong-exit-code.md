# The helpdesk's rerun of `add` had the wrong exit code

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** It succeeded for a change that was only saved, and failed for one that had landed.
- **Cause.** Rows were skipped by the saved roster, and only in inventories.
- **Fix.** A delegate's rerun skips what is enrolled, and fails until that is accepted.
- **Cost.** None.
- **Test.** None in the project yet. The tester's reproduction on real daemons passes.
