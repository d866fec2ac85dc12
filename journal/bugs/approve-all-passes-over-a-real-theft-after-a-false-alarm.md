# Approving all passed over a real theft in silence

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Admins who had once rejected a device's removal ran `approve --all` after it was really stolen. It signed nothing for it, and said nothing.
- **Cause.** A removal is known by its keys, so the old rejection covered it.
- **Fix.** The command names each rejected removal that it leaves out. If somebody has asked for it since, and nothing else is signed, it fails.
- **Cost.** They must approve it by its id: a removal is for good, and a proposal that crossed the rejection looks the same.
- **Test.** `TestASecondTheftIsShownAfterAFalseAlarm` in `internal/core/signer`.
