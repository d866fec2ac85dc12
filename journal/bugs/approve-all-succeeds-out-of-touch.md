# Approving all succeeded out of touch

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** With no daemon, `approve --all` signed nothing and exited 0, if the device held a change that its admin had rejected.
- **Cause.** It checked for a neighbour only if nothing at all was listed.
- **Fix.** It checks whenever it signs nothing.
- **Cost.** None.
- **Test.** `admin_meant.txtar` in `internal/people/cli`.
