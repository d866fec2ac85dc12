# The page said only "You rejected it" of a change that had landed

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** An admin took back her approval of a new laptop as her signal went, and another admin completed it. When her signal returned the page was green.
- **Cause.** The page followed up only rejected removals.
- **Fix.** It also asks whether the log has the rejected change, and says so in red.
- **Cost.** The desk reads its last 64 entries each second while that message shows.
- **Test.** `TestATakeBackThatCameTooLateSaysThatTheChangeLanded` in `e2e/desks`.
