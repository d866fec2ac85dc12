# A rule that a promotion had doubled could not be removed

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** `rules remove` succeeded, and the access stayed.
- **Cause.** The tool deleted one of two equal rules.
- **Fix.** It deletes both.
- **Cost.** None.
- **Test.** None in the project yet. The tester's reproduction on real daemons passes.
