# A resumed feed skipped entries after a whole restore

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A SIEM had read up to entry 5, and every machine was restored to entry 2. The feed, resumed from 6, never printed the new entries 3 to 5, and did not fail.

**Cause.** A position alone does not name an entry. The follower checked a hash only if the same process had printed it.

**Fix.** `--after` takes the stored hash. With or without one, the follower also fails if it sees a newly signed entry land below its start.

**Cost.** One more small query at each turn. A feed that is resumed with no hash, after the new log has passed its position, still cannot tell. One that starts beyond the head on purpose now fails.

**Test.** `TestAResumedFollowerFailsIfItsEntriesWereReplaced` in `internal/people/audit`.
