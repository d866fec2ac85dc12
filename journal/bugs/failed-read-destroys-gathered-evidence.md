# A failed read destroyed gathered evidence

**Found by** an independent tester (a model) of the admitted and suspected bugs.

**How it showed.** One read failed while a record was made. Every later record lacked the thief's visit to a laptop that was off.

**Cause.** An unreadable file of statements was taken for an empty one, and replaced.

**Fix.** The record fails and says why. New answers wait in memory, and are added once the file can be read and written.

**Cost.** A file that stays unreadable must be moved aside by hand.

**Test.** `TestStatementsThatCannotBeReadAreNotWrittenOver` in `internal/device/daemon`.
