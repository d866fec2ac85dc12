# Running a revocation again was refused, and sent nothing

**Found by** an independent tester (a model) of the fixes to the admins' commands.

**How it showed.** After `edit --untag` at a device that was out of touch, the tool says to run it again at a connected one. There it said that no device had the tag.

**Cause.** A fix caused it. The new refusals looked at the membership after the admin's own waiting approvals, which held this very change.

**Fix.** What a device has in the accepted log may be taken away too. That mends `edit` and `route`. A second `rules remove` or `rules set` still fails, as it did in the third release, and is a known issue.

**Cost.** None.

**Test.** `admin_revoking.txtar` in the commands' scripts.
