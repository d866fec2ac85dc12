# `admin close` joined an old proposal and closed too little

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** An earlier closing still waited. After a stolen key's retirement, `admin close --force` joined it, and that key's quorum stayed open.
- **Cause.** Two closings counted as the same change whatever their bases.
- **Fix.** A closing from before the last change of admins is not joined.
- **Cost.** None.
- **Test.** `TestAClosingDoesNotJoinOneThatClosesLess` in `internal/core/signer`.
