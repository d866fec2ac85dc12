# `--tag ''` was dropped in silence

- **Found by** an independent tester (a model), as a lead, and shown by a developer (a model).
- **How it showed.** `add --tag "$TAG"` with the variable unset proposed the device with no tag, and exited 0. So too `--network`, `--join`, `--leave`, `--untag`, `--replace` and `--pardon`.
- **Cause.** The flag library reads an empty text as a list of nothing. Only flags that take one text were guarded.
- **Fix.** Every list flag of an admin's command refuses an empty text. `--most` given twice, which dropped its first value, is refused too.
- **Cost.** A script that passed one must leave the flag out.
- **Test.** `admin_flags.txtar` in the commands' scripts.
