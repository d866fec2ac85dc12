# An old tool called a sound vote record damaged

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** After the switch to format 4, the fourth release's tool called a record damaged. An admin who followed its advice signed twice.
- **Cause.** Records gained fields and no new version. Format 5 was about to repeat that for the fifth release.
- **Fix.** A record that has seen format 5 has a new version, so every earlier tool asks for an upgrade. **Still open** for the fourth release in format 4: it accepts the same four versions as the fifth, so none can stop one and admit the other.
- **Cost.** After the switch, that key signs in no log with an earlier tool.
- **Test.** `TestARecordsVersionTellsAnEarlierReleaseWhatItCannotRead`.
