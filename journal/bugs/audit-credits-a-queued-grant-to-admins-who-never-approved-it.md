# The audit credited a queued grant to admins who never approved it

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** A grant got its quorum behind a mistaken edit. Other admins rejected the edit, and their tools signed the grant again unasked. The log and the CSV named those as its signers.
- **Cause.** A device noted the first quorum for a change only when its entry was saved, and one behind an unsaved parent never is.
- **Fix.** It notes the quorum as soon as an entry has it, which is when the tools begin to sign that change unasked. The first version noted withdrawn votes with the rest, and so credited an admin who had taken its approval back. An independent tester (a model) of the fix found that, and they are now left out.
- **Cost.** A note for each change in a queue. A device that missed that quorum still names the voters of the entry that logs it.
- **Test.** `TestAChangeThatHadItsQuorumInAQueueWasDecidedByThose` in `internal/core/account`.
