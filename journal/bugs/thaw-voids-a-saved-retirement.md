# A thaw voided a saved retirement of admins

- **Found by** an independent tester (a model) of vouchers, freezes and thaws.
- **How it showed.** A copied key let two desks each save a retirement. The thaw logged one as not done, and those admins stayed.
- **Cause.** The thaw carried both in one entry, which may change the admins only by one safe step.
- **Fix.** The thaw leaves such a change to a later entry.
- **Cost.** The admins after the thaw must approve it, if too few of its approvers still serve.
- **Test.** `TestAThawLeavesASavedRetirementThatItHasNoRoomForToTheNextEntry` in `internal/core/signer`.
