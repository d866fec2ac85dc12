# The sync removed a leaver's laptop after it had passed to someone else

- **Found by** an independent tester (a model).
- **How it showed.** The removal had stalled, the admins gave the laptop to a colleague, and he was renamed. It was removed, while his other device stayed.
- **Cause.** The memory held the devices that were to go, but not their owners.
- **Fix.** Each device has one record, which a new owner ends.
- **Test.** `TestANewOwnerEndsARemoval`.
