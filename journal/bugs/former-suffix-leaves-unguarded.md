# Queries under a former suffix left unguarded

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** After a second `set suffix`, a LAN's resolver saw the names that programs still had in their settings.
- **Cause.** The log holds only the present suffix.
- **Fix.** A device remembers the suffixes that it has known. Its guards keep their names in, and as a gateway or hub it passes no phone's query for them on. `set suffix FORMER --release` ends that. No format has a field for it, so the change creates an empty network whose name says what it releases.
- **What lost.** A release on each machine needs nothing in the log. But a suffix that hid the organisation's public names by mistake would then have to be released at every device.
- **Cost.** About 340 filter rules for each former suffix, of which a device keeps four. `rules show` lists the empty network. A suffix that is released, used again and replaced again is not guarded, and the prompt says so.
- **What is left.** A device that was added later, such as a gateway's replacement, does not know the former suffix.
- **Test.** `TestAFormerSuffixStaysGuardedUntilItIsReleased` in `e2e/guards`, and `TestAPhonesQueryUnderAFormerSuffixGoesToNoOtherServerUntilThatIsReleased` in `internal/device/tunnel/resolver`.
