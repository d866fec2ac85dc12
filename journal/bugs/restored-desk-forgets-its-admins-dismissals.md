# A restored desk forgot that its admin had dismissed a report

- **Found by** a developer (a model), by reading, and shown at a desk with a stand-in for its daemon.
- **How it showed.** An admin dismissed a report as a false alarm, and the desk was restored from before that. When another admin proposed the removal, its card gave no sign of the dismissal. It still took a tap of its own to sign.
- **Cause.** The page went by the vote record alone. `approve --all` also asks the daemon, which holds the dismissal.
- **Fix.** The desk asks too, and the card warns that the admin has rejected this.
- **Cost.** One more call to the daemon each time the page is drawn.
- **Test.** `TestARestoredDeskRecallsItsAdminsDismissals` in `internal/people/desk`.
