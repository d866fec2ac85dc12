# An inventory and the guide's recipes gave more access than was asked for

- **Found by** two testers (models).
- **How it showed.** A locum under "Expires on" had no end. A rerun with an earlier end, or with a tag taken out, kept the old access and succeeded.
  The guide's rule for the records server let in a vendor who was added later, and its rule for that vendor cut the clinic's staff off from each other.
- **Cause.** Unknown headings were all ignored alike. A rerun checked only that a device lacked nothing. Each recipe was written for a network in another state, and no test ran them.
- **Fix.** The usual headings are read, and one that resembles a missing column is refused. A row that asks for less than its device has is bad. The recipes follow on from each other, and `rules add` refuses a timed visit as a network's only rule.
- **Not chosen.** A rerun could shorten the access itself, but with `--yes` an old file would then undo an extension. A device that has been moved to another network since its row was written still draws only a warning, since nothing shows which of the two is out of date.
- **Other forms.** Of 68 ways to save one inventory, 41 read the same, two lacked the names on purpose, and one was read in another time zone, as documented. The other 24 were refused with their cause. Two of those were dates that cannot be misread, and are now taken.
- **Test.** `TestAHeadingIsReadRefusedOrClearlyAnother`, and `TestTheRecipesForAccessDoWhatTheySay` and `questions.txtar` in `internal/people/cli`.
