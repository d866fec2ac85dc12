# A text of both formats removed a device on six of seven

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** A branch that had missed a rise and the switch imported a text with signatures of both formats. One more signature there barred the device.
- **Cause.** One signature of format 4 made `order` leave out the note that tells of the higher quorum, which the others need.
- **Fix.** Until a removal is complete, each signature travels in the lines of its own format, with the note.
- **Cost.** Such a text has more lines.
- **Test.** `TestATextOfBothFormatsTellsOfTheHigherQuorum` in `internal/core/signer`.
