# A file from a dark site removes a device on five signatures of six

- **Found by** an independent tester (a model) of [the rule on former quorums](five-signatures-remove-a-device-after-the-quorum-rose.md).
- **How it showed.** Two of ten admins were replaced while a clinic was dark, so the quorum went from 6 to 5 and back. Five admins then signed at the clinic, which barred nothing. Its export removed the device at head office, and so did its return.
- **Cause.** A sender said that it had not obeyed a smaller quorum only if it knew of one. And a device that catches up obeys the quorum of each entry that it passes.
- **Not fixed.** Qualifying every file, which is one line in `Ledger.Pending`, held the export on the real programs. It was left out because the simulator had not finished with it. The clinic's return removes the device either way.
- **Tests.** `TestAFileStillRemovesADeviceByAQuorumThatItsSenderNeverKnew` and `TestASiteThatCatchesUpThroughALowerQuorumStillObeysIt` in `internal/core/signer` are expected to fail.
- **Not tried.** Counting only once a whole answer or file has been read, and saying the same in every message. That would still leave a device whose catch-up is cut short between the two entries.
