# The advice to go without a change landed nothing

- **Found by** an independent tester (a model) of every promise.
- **How it showed.** Five admins followed "approve only this and then once more", and nothing landed, because one of them had signed the other change.
- **Cause.** Leaving a change out takes admins who never signed it, and the note did not say so.
- **Fix.** The note says how many such admins it takes.
- **Cost.** None.
- **Test.** `TestAdviceToGoWithoutAChangeNamesThoseWhoCan` in `internal/core/signer`.
