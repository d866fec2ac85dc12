# A rejected replacement stopped the log for ever

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Five admins signed a wrong `add --replace`, never at once, and all rejected it. The old device was then removed. No change landed again.
- **Cause.** A replacement can be neither denied by its signers nor cancelled, so an opener simply leaves it out. The tool stopped doing that once the old key was barred.
- **Fix.** A replacement that nobody backs is left out whatever became of the old device. If it was saved after all, the next opener carries it.
- **Cost.** None.
- **Test.** `TestARejectedReplacementIsPassedOnceItsDeviceIsRemoved` in `internal/core/signer`.
