# An open page left an admin's successor unseated

- **Found by** a model that used the approval page in Chromium.
- **How it showed.** An admin's replacement stopped half way. With a change queued behind it, the card offered "Take my approval back", which cost that change its votes.
- **Cause.** The page took the entry that seats a successor for a change that wants approvals. It takes only votes.
- **Fix.** An open page casts that vote by itself, and the card offers nothing to take back.
- **Tests.** `seating_test.go` in `internal/people/desk/wallet`, and `page_notes_test.go` in `e2e/desks`.
