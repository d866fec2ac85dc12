# An earlier policy file's change lands past the check

- **Found by** an independent tester (a model) of policy files.
- **How it showed.** A file let vendors in. While its change waited, the next file dropped that rule and was applied with success. Both landed, and a vendor connected. It took an admin who had approved the first, or one who had rejected it alone.
- **Cause.** The check skipped changes that its admin had approved, for another check that looks only at the networks which differ. It also skipped those that its admin had rejected.
- **Fix.** It looks at every waiting change of a policy file. If nothing differs, it does so after the device has caught up.
- **Cost.** One admin's rejection no longer clears the way: the earlier change must cease to wait.
- **Test.** `policy_superseded_own.txtar` in the commands' scripts.
