# The console showed neither expiry nor quarantine

**Found by** an independent tester (a model), by reading.

**How it showed.** A device that had expired or was suspended looked like any other member, though `qmesh devices` said so.

**Cause.** The page ignored those fields, and fetched its list again only when the head or the bars changed.

**Fix.** The list shows them, and is fetched again when a quarantine changes, and every 30 s. Every page names who is in quarantine.

**Cost.** That fetch, while the list is open. An expiry can show 30 s late.

**Test.** `TestThePageShowsWhoIsShutOutWithoutARemoval` in `internal/people/console`.
