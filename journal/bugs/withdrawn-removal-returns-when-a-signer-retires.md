# Rejected changes returned when a signer retired

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** A false alarm and a wrong replacement waited again once one of their signers was replaced, and `approve --all` landed both.
- **Cause.** Devices forget a retired admin's rejections, and its votes still counted as backing.
- **Fix.** Its backing goes with its rejections. Where the rejecters may have been a quorum with those who have retired, a change stays turned down, and a removal is listed and left out of `approve --all`.
- **Cost.** After a retirement, a change that one admin short of a quorum rejected must be proposed afresh.
- **Test.** `TestARejectionOutlastsARetirement` in `internal/core/signer`.
- **Also tried.** Going by whether the entry is void (A6) missed the moment just after the retirement, when it is not yet.
