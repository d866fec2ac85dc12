# Side files took a failed read for absence

- **Found by** a developer (a model), by reading each file that is kept beside the database or a key.
- **How it showed.** Only in unit tests. After one failed read, a key replaced its copy of the log with an older one, and an export replaced a newer history. A paired gateway could store that it was away. A daemon started without its guards' memory, its connections or its sightings. Sightings that a full disk refused were not saved again for up to 30 minutes.
- **Cause.** Each file had its own reader.
- **Fix.** The daemon's files share one reader, which tries four times. A key's copy, an export and a pair's place are never written over unread. Sightings are saved again at the next look. The other files are still replaced if they stay unreadable, since a stale one would give wrong answers at a later start.
- **Cost.** 150 ms at a start for each unreadable file.
- **Test.** `TestOneFailedReadLosesNoFile` in `store`, `TestACopyOfTheLogThatCannotBeReadIsNotWrittenOver` in `adminkey`, `TestAPlaceThatCouldNotBeReadIsNotWrittenOver` in `pair`, and `TestSightingsThatTheDiskRefusedAreSavedAgain` in `daemon`. The export's case has none.
