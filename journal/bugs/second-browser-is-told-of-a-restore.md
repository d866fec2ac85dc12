# A second browser was told that its desk had been restored

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** An admin approved one removal in two browsers. The second said "your desk was restored from a backup".

**Cause.** The desk looked for a second vote in one position before it compared the records' revisions, and knew only one cause of such a vote.

**Fix.** A deposit from an older record is refused as that, whatever else is wrong with it.

**Test.** `TestASecondBrowsersVoteIsNotTakenForARestore` in `internal/people/desk`.
