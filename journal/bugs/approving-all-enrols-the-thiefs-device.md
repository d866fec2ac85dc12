# `approve --all` enrolled the device of an admin key's thief

- **Found by** a model that tested the real programs.
- **How it showed.** A stolen key proposed a device, and the key's replacement queued behind that. The tool advised `approve --all`, which completed both.
- **Cause.** Bulk approval left out what only convicted or retired keys had signed, but not a key whose retirement still waited. Only the runbook warned of it.
- **Fix.** It also leaves out what only such keys back, unless the owner has rejected that retirement. The page's "Approve all" follows the same rule, and warns on the card.
- **The first fix** also left out removals on any proposed retirement. A model then had the thief propose to retire the admin who was removing the stolen laptop, which held that removal up. The two cases look alike, and a removal must wait for nothing. So a retirement counts against a removal only once the owner or two admins have signed it.
- **Cost.** While an admin leaves, what only that admin has signed is approved by its id.
- **Test.** `TestApprovingAllLeavesOutWhatOnlyAKeyThatIsBeingRetiredBacks` in `internal/core/signer`.
