# A rejected suspension returned when the admins changed

- **Found by** an independent tester (a model) of the log.
- **How it showed.** Five of nine admins lifted a quarantine. Adding a tenth admin, or replacing one of the five, cut the laptop off again.
- **Cause.** The rejections were held to today's quorum.
- **Fix.** They are enough if they were a quorum at any time since the first. **Still open:** if a rejecter retires and leaves too few, the suspension returns until another admin rejects it. Not every device can get a retired admin's word.
- **Failed attempt.** We counted every retired admin as against. Another tester then freed a thief by replacing one of the signers, so we undid that.
- **Test.** `TestARejectedSuspensionOutlastsAChangeOfAdmins`.
