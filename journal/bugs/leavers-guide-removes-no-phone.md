# The guide to leavers, as printed, removed no phone or rolled-out PC

- **Found by** an independent tester (a model).
- **How it showed.** Its delegation covered neither, and nothing said so until someone left. A scheduled run also lacked the key's passphrase.
- **Cause.** The guides used different tags, and the sync checked only leavers' devices against its delegation.
- **Fix.** The examples agree, the guide says how to give the passphrase, and every run lists the owned devices that it could not remove.
- **Test.** `TestADeviceBeyondTheDelegateNeedsAPerson`.
