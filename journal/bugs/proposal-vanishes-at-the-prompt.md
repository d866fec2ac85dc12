# A proposal vanished if its device caught up at the prompt

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** An admin's laptop, 40 entries behind, caught up by a checkpoint while a revocation's prompt was open. The command printed an id and exited 0, and the change waited nowhere.
- **Cause.** The change was made for the old head. The device no longer held the entries that would show that it had not landed, so the tool passed over it. The command failed only if the tool had given a reason.
- **Fix.** A proposal that nobody can see fails, with a reason or without, and leaves no approval behind.
- **Cost.** The admin runs the command again, and reads a prompt that is true of the newer log.
- **It caused** [a false error](proposing-a-change-that-waits-says-the-log-moved-on.md), which is fixed.
- **Test.** `TestAProposalFailsIfItsDeviceJumpsAheadAtThePrompt` in `e2e`.
