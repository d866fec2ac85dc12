# Queries under a former suffix left unguarded

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** After a second `set suffix`, a LAN's resolver saw the names that programs still had in their settings.
- **Cause.** The log holds only the present suffix.
- **Fix.** A device remembers the suffixes that it has known. Its guards keep their names in, and as a gateway or hub it passes no phone's query for them on. `set suffix FORMER --release` ends that. No format has a field for it, so the change creates an empty network whose name says what it releases.
- **What lost.** A release on each machine needs nothing in the log. But a suffix that hid the organisation's public names by mistake would then have to be released at every device.
- **Cost.** About 340 filter rules for each former suffix, of which a device keeps four. `rules show` lists the empty network. A suffix that is released, used again and replaced again is not guarded, and the prompt says so.
- **A second fix.** A device that was added later, such as a gateway's replacement, did not know the former suffix. So `set suffix` now records the one that it replaces, as an empty network such as `former-suffix-1-first-example`. Daemons of release 9ee9c0cb apply that as any other network. Learning it from an invitation or a neighbour lost, since one thief could then block every name under `.com`.
- **What is left.** The log lacks a suffix that release 9ee9c0cb replaced, one that a concurrent `set suffix` replaced, and one of over about 47 bytes, for which the prompt warns. Only the devices of that time guard those.
- **Test.** `TestAFormerSuffixStaysGuardedUntilItIsReleased` in `e2e/guards`, `TestADeviceThatIsAddedLaterKnowsTheSameSuffixesAsOneThatSawThem` in `internal/core/policy`, and `TestAPhonesQueryUnderAFormerSuffixGoesToNoOtherServerUntilThatIsReleased` in `internal/device/tunnel/resolver`.
