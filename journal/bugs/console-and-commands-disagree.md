# The console and the commands disagreed

- **Found by** a model that used the console in Chromium.
- **How it showed.** A clinic on its standby read "ok" and then "unknown", filters matched parts of words, and a finished removal turned red when a clinic later went dark.
- **Cause.** The console had its own copy of each rule, and four facts were wrong in the daemon too.
- **Fix.** [One account of the facts](../what-the-pages-say.md#one-account-of-the-facts).
- **Tests.** `sites_test.go` in `internal/core/fleet`, `reading_test.go` in `internal/people/console`, and `console_test.go` in `e2e/desks`.
