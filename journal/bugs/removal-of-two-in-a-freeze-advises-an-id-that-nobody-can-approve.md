# Removing two devices in a freeze advised an id that nobody could approve

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** One of the two had had a false alarm. The other admins ran the command that the tool gave for them, and neither device was cut off.
- **Cause.** Such keys are signed apart, and with no entry only the parts have ids at other desks. Standard output knew that, and the advice did not.
- **Fix.** The admin's own survey takes `Next` from `Session.IDs`, so `remove` and `pending --key` agree with standard output.
- **Cost.** None.
- **Test.** `TestARemovalOfTwoInAFreezeAdvisesIDsThatOthersFind` in `internal/core/signer`.
