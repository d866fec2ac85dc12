# A restored admin key or desk signed twice

**Found by** independent testers (models) of the manual's known limits.

**How it showed.** An admin voted at a clinic with no uplink, restored the key from a backup, and voted at head office. The log froze. A restored desk did the same.

**Cause.** A record took back the votes that one device held, and could not tell that it was old.

**Fix.** Each version of a record names a new stamp, an empty file whose time of birth no copy has. The stamp's name goes among the record's verified hashes, where earlier releases read past it.
A copy signs orders and withdrawals, and casts no vote until it has caught up: its daemon pulls from every other, and each must answer with a summary that names nothing more. That is the pull which all releases answer.
Otherwise it takes `recover`, which names the devices that were silent.
The desk keeps its stamp's name in `desk-stamped`, has the browser cast no vote, and refuses one that comes anyway. It also refuses a vote that would convict its admin, since a browser may have signed just before the desk caught up.

**Cost.** A key that is moved by copying counts as restored. Where any device is off, or there are over 256, it needs `recover` once.
Each vote takes two more syncs. While a restored desk is behind, one call of its page in 20 s waits for 3 s.

**Still open.** A snapshot of a whole disk brings the stamp back too. And a backup from before the upgrade is byte for byte a record that has only been upgraded: to refuse it, every admin of a large mesh would have to run `recover` at the upgrade, and could cast no vote until then.
Nothing on that disk can tell either from the original. `known_test.go` in `internal/people/adminkey` shows the second. `recover` takes its owner's word.

**Test.** `admin_restored.txtar` in the commands' scripts, `TestARecordKnowsThatItIsACopyUntilItIsRecovered`, `TestAMemberIsLevelOnlyOnceItsVotesHaveArrived`, `TestARestoredDeskCastsNoVoteUntilItHasCaughtUp` and `TestADeskPassesOnNoVoteThatWouldConvictItsAdmin`.

**Tried and dropped.**

- A stamp that is only beside the record is not in a backup of the two files, and a new field would lock the last release out.
- The desk first went by its vault's revision alone, which a few signed orders brought level again.
- Catching up first meant that every device answered, and then 2 s passed. A site whose uplink has just returned answers long before its links bring its votes.
- The desk first caught up in the background, every 5 s. A browser that brought back a lost vault was refused meanwhile, in a mesh where every device was in touch.
- A record with no stamp's name, beside a stamp, was taken for a backup from before the upgrade. But an earlier release's tool writes just that, and in a mesh that was half upgraded removals then went unlogged while one device was off.
