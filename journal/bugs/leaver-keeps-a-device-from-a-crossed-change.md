# A leaver kept a device from a change that crossed the removal

- **Found by** a developer, while fixing [a related bug](leaver-keeps-a-replacement-that-was-approved-first.md).
- **How it showed.** A quorum ran `remove --owner` at a cut-off desk, while that person's laptop was replaced elsewhere. The new laptop stayed, and nothing waited.
- **Cause.** Only `approve` compared the two changes, and nobody had to run it. A removal whose keys a replacement had removed was also forgotten at once.
- **Fix.** Every survey compares the last 64 entries, and lists the removal of what the leaver kept. So `pending`, the approval page and the alerts show it until a quorum approves or rejects it. A removal that a replacement has overtaken stays in its signers' records, and at every device.
- **Cost.** The device works until a quorum has signed again. Each survey reads 64 entries.
- **Not chosen.** The log could apply the removal to all that the person owns. But its signers sign only the keys, so one admin's choice of reason would then remove other devices.
- **Test.** `TestALeaverLosesADeviceOfWhichNoSignersDeviceHadHeard`. `TestAQuorumCanLetALeaverKeepADevice` and `TestARejectedLeavingAsksForNoSuccessorsRemoval` hold its bounds.
- **A regression.** Another tester (a model) found that it also listed a spare or a replacement that a quorum gave the person knowingly, after the removal was logged. It now leaves those out: `TestADeviceThatIsGivenAfterALeavingIsLoggedStays`.
