# The runbook's commands left a stolen key its power to remove

**Found by** a model, reading the limits.

**How it showed.** After the commands for a stolen admin laptop, the stolen key still counted towards removals, with the rest of the former quorum.

**Cause.** Closing that quorum was a remark after the commands, and is refused while any site is dark.

**Fix.** The commands end with `admin close --force`. Closing in the second round was tried, to save a round. A closing cannot share an entry with the seating, so the successor was left a vote short.

Every replacement could close at once, but most replace no stolen key, and a closing undoes for the other sites a removal that a dark site has completed. So the tool still needs to be told.

**Cost.** One more round of signatures.

**Test.** `TestRunbookStolenAdminLaptop` in `e2e/manual`.
