# An old policy file undid a clearing, or a rule that a promotion had moved

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** After `rules clear` and `rules add`, the old file gave the other rules back. After a standby's promotion it withdrew a rule that was added by hand. Neither said `UNDOES`.
- **Cause.** A clearing counted only while the network was still open, and past rules followed replacements but not promotions.
- **Fix.** A clearing counts for every rule that once stood. Past rules go through `Roster.Forward`, as waiting ones do.
- **Cost.** None.
- **Test.** `TestUndoneFollowsDevicesAndClearings` in `internal/core/policy/policyfile`.
