# A power cut after set-up stopped a desk for good

**Found by** an independent tester (a model) of the outside services.

**How it showed.** The account key's file was empty, and every start failed.

**Cause.** autocert's cache renames without a sync, and it never replaces a bad account key.

**Fix.** The cache writes durably, and takes a file with no PEM block for none.

**Cost.** None.

**Test.** `TestAnAccountKeyThatAPowerCutEmptiedIsMadeAgain` in `internal/people/desk`. It does not cut the power: the tester's case does.
