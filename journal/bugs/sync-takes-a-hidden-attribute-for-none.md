# The sync took an attribute that it could not read for none

- **Found by** an independent tester (a model).
- **How it showed.** A global catalog gives no `accountExpires`, so a locum stayed with no alert. So did a locked leaver, where OpenLDAP's rules hid the lock.
- **Cause.** Only a missing `userAccountControl` was noticed.
- **Fix.** Active Directory gives every user an `accountExpires`, so its lack raises an alert. Other servers are asked to compare `nsAccountLock`, and OpenLDAP its own three attributes, on one entry of each page, which shows whether they are hidden. Other leavers still go.
- **Cost.** A forest must add the attribute to its catalog. The account needs the right to compare. That is tested only against OpenLDAP, and a hidden `krbPrincipalExpiration` is still unseen.
- **Test.** `TestAStateThatCannotBeReadIsNotActive`.
