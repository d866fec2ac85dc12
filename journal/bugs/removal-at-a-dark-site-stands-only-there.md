# Growth stranded a removal at a dark site

- **Found by** an independent tester (a model) of the whole mesh under load.
- **How it showed.** Two of three admins removed a laptop at a dark clinic while the admins grew to nine. Nobody else obeyed.
- **Cause.** Growth and retirements closed the former quorum whether or not a site was dark.
- **Fix.** If any daemon is silent, the change says that it closes nothing. In format 4 the command is refused while a voucher is silent. See [the decision](../closing-a-former-quorum.md).
- **Cost.** An outgrown quorum keeps its power for longer, unless the proposer adds `--force`.
- **Test.** `admin_closing.txtar` in the commands' scripts.
