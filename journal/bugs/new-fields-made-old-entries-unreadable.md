# New fields made some old entries unreadable

This was never released.

- **Found by** an existing test of many short rules, which a model ran after rules had gained patterns.
- **How it showed.** An entry of 85,000 short rules, which the sixth release accepts, was refused as oversized.
- **Cause.** The decoder [measures what large input would take in memory](many-short-rules-make-the-log-unreadable-for-good.md), by the sizes of Go's types. So those sizes are a rule of the log's validity, and `Rule` had grown from 280 bytes to 320. `Member` had already grown for phones' keys, which no test noticed.
- **Fix.** A field that a released type gains is tagged `meter:"-"`, and does not count. Raising the limit was rejected, since a new tool could then sign an entry that the sixth release cannot read.
- **Cost.** Decoding can take a seventh more memory than the meter says.
- **Test.** `TestANewFieldMakesNoEntryUnreadable` in `internal/core/roster` holds each type to its released size.
