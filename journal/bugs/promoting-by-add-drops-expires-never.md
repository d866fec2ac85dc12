# Promoting by `add` drops `--expires never`

**Found by** an independent tester (a model) of the commands' flags.

**How it shows.** `add --voucher --expires never` of a member that expires is neither refused nor done.

**Cause.** `checkOnlyPromotes` takes `never`, which is 0, for no flag.

**Not fixed.** Nothing has been tried yet.

**Test.** `e2e/known/promoting-by-add-drops-expires-never.py`.
