# A rejected pardon still landed

- **Found by** two independent testers (models), by the command and by the page.
- **How it showed.** Four admins signed a pardon and rejected it. A fifth's `approve --all` then pardoned the double-signer.
- **Cause.** A pardon is no change, so rejecting it signed no withdrawal.
- **Fix.** A withdrawal names the pardon's id, and takes back the votes on any thaw that keeps that admin. Later votes name it (W1). A pardon that nobody backs leaves `pending`.
- **Cost.** An admin whose tool is an earlier release does not see the rejections, and its vote can still complete the pardon.
- **Test.** `TestARejectedPardonCountsForNothing`, `TestAThawFollowsARejectedPardon` in `internal/core/signer`.
