# `pending` advised commands that were then refused

- **Found by** an independent tester (a model) of the log.
- **How it showed.** With two convicts it advised a thaw or a pardon of one. It advised a thaw that would leave too few admins, and the approval of a change that the log would misapply.
- **Cause.** The advice did not go through the commands' checks.
- **Fix.** It names every convict, tries the thaw's own change, and asks the approvers' check. For a refused change it gives the reason, and advises `reject`.
- **Cost.** `pending` tries out what waits, as `approve` does.
- **Test.** `TestTheAdviceOnAFreezeCanBeFollowed`, and `admin_advice.txtar` in the commands' scripts.
