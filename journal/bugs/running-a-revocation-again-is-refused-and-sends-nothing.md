# Running a revocation again was refused, and sent nothing

**Found by** an independent tester (a model) of the fixes to the admins' commands.

**How it showed.** After `edit --untag` at a device that was out of touch, the tool says to run it again at a connected one. There it said that no device had the tag.

**Cause.** A fix caused it. The new refusals looked at the membership after the admin's own waiting approvals, which held this very change.

**Fix.** What a device has in the accepted log may be taken away too. That mends `edit` and `route`. The [other commands](running-rules-remove-again-is-still-refused-and-sends-nothing.md) were mended later.

**Cost.** None.

**Test.** `admin_revoking.txtar` in the commands' scripts.
