# An old banner seemed to answer a new theft

- **Found by** a model that used the approval page in Chromium.
- **How it showed.** After one report was dismissed, a second theft's card stood above a green "You rejected it". The same banner served for "landed" and "thrown out", and the warning of a late take-back lasted a second.
- **Cause.** The page kept one message, which named no change.
- **Fix.** [Each answer has its own note](../what-the-pages-say.md#what-came-of-an-answer).
- **Tests.** `page_notes_test.go` in `e2e/desks`, and `fates_test.go` in `internal/people/desk`.
