# The console cannot count an unlogged removal of a replacement

- **Found by** a developer (a model), reading the console.
- **How it showed.** A device that had its predecessor's name was cut off while the log could not seal. Removals said that the name was ambiguous, and gave no count.
- **Cause.** [The earlier fix](console-is-ambiguous-after-a-replacement.md) asked by key only for removals in the log.
- **Fix.** It asks by key for all of them.
- **Cost.** One reading of the ledger each time that the unlogged removals change.
- **Test.** `TestARemovalThatIsNotLoggedIsToldFromItsNamesakes` in `internal/people/console`.
