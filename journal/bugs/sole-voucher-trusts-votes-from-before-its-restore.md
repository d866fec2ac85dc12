# A sole voucher trusted votes from before its restore

- **Found by** a developer (a model), who admitted it with the rule that caused it.
- **How it showed.** In a test of replicas, a quorum's votes from ten seconds before a restore woke the only voucher, once all its devices had answered. Whatever it had sealed after them, and passed to no device, was lost unseen. With a clock that resumed from the backup, votes of any age did that.
- **Cause.** Votes counted from a minute before the start, by the voucher's own clock, so that admins could sign while it was down.
- **Fix.** They count from the moment at which the directory or the database last changed, which no program can set, and by the latest clock among the devices. Files that are over a minute old may have been a spare copy, so then only the start counts. To go by the start alone fails `one-gateway`, whose admins sign between the restore and the start. The files' time misleads only if the original ran on after the copy was made, which the runbook forbids.
- **Cost.** Admins sign again at the voucher if they signed too early, if a device's clock is fast, or if the log is in format 2.
- **Test.** Three new cases of `TestAQuorumAtALaptopWakesASoleVoucherOnlyWithTheWordOfItsDevices` in `replica`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
