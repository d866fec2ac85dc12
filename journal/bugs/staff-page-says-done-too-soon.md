# The page for staff said Done while the thief still connected

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** A nurse pasted a removal at a computer that was in touch with no other, saw Done, and switched it off. The gateway never heard.

**Cause.** The page went by this computer's gate, and by phrases in the daemon's notes.

**Fix.** The daemon says in typed fields what the text did. The page says Done only once the site's gateway shows the bar, and corrects its card when that happens.

**Cost.** Up to 3 s before the first answer, and a second reading of the ledger.

**Test.** `TestThePageAwaitsAnotherDevicesWord` and `TestARemovalIsDoneOnlyWhenNothingIsLeft` in `internal/people/staffpage`, and `TestANurseUsesThePageFromTheMenu` in `e2e/desks`.
