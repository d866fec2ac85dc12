# A vote record with no stamp passed for the original

**Found by** the developers, who listed it as a limit. An independent reviewer (a model) counted it as a bug.

**How it showed.** An admin restored a vote record from one of the first three releases, signed a slot twice, and froze the log.

**Cause.** Such a record has no stamp, and was taken on trust to spare a command at the upgrade.

**Fix.** It counts as a copy. A snapshot of a whole disk still leaves no trace that any tool could read.

**Cost.** One `qmesh recover` for each key that last signed with one of those releases. Removals do not wait for it.

**Test.** `TestARecordKnowsThatItIsACopyUntilItIsRecovered` in `internal/people/adminkey`.
