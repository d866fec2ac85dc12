# A restored admin key or desk signs twice

**Found by** independent testers (models).

**How it shows.** An admin votes at a clinic with no uplink, restores the key from a backup, and votes at head office. The log freezes. A restored desk does the same.

**Cause.** A record takes back the votes that one device holds, and cannot tell that it is old.

**Still open.** A trial made both scripts hold, and is not in the code. Each version of a record names a new stamp, an empty file whose time of birth no copy has. The name goes last among the record's verified hashes, where earlier releases read past it. A copy signs orders and withdrawals, and casts no vote until every daemon has answered, or its owner runs `recover`. The desk keeps its stamp's name beside the vault, has the browser cast no vote, and refuses one that comes anyway.

It failed `TestRunbookFreeze`, `TestABrowserOfTheLastReleaseKeepsItsKey` and `TestThePasskeyOpensABrowserWithEmptyStorage`, which were not traced. A key that is moved by copying would count as restored. A record that an earlier release wrote last, and a snapshot of a whole disk, would pass for the original.

**Test.** The two scripts named `restored-` in `e2e/known`, which are expected to fail.

**Tried and dropped.** A stamp that is only beside the record is not in a backup of the two files, and a new field would lock the last release out. Going by the vault's revision alone failed, since a few signed orders bring it level again.
