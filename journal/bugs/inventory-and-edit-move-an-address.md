# An inventory and an edit moved a plain address unshown

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** Together they led the address to another clinic, and no prompt said so.
- **Cause.** The joint preview skipped additions.
- **Fix.** It includes replacements, and additions with routes.
- **Cost.** None.
- **Test.** None in the project yet. The tester's reproduction on real daemons passes.
