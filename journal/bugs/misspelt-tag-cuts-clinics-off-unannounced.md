# A misspelt tag cut clinics off with no warning

**Found by** an independent tester (a model) of an admin's work.

**How it shows.** An admin changed `tag:pacs` to `tag:pasc` in a rule file. Every clinic lost the archive, and no prompt said that no device had that tag.

**Cause.** The preview named only the devices that no rule would reach at all.

**Fix.** The preview warns of each new rule that matches nothing, and names the condition at fault. The proposer, each approver and the page all read that preview, and the page's "Approve all" leaves out a card with a warning. A refusal lost, because admins write a rule before they enrol its devices.

**Test.** `TestARuleThatMatchesNothingNamesTheCause` in `internal/core/policy`, and `rules_text.txtar` in `internal/people/cli`.
