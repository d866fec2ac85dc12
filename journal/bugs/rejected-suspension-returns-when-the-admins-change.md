# A rejected suspension returned when the admins changed

- **Found by** an independent tester (a model) of the log.
- **How it showed.** Five of nine admins lifted a quarantine. Adding a tenth admin, or replacing one of the five, cut the laptop off again.
- **Cause.** The rejections were held to today's quorum.
- **Fix.** They are enough if they were a quorum at any time since the first. Admins who have retired count as against, since not every device can get their words.
- **Cost.** Retirements can lift a suspension that too few had rejected, and a liar can date its rejection before some. The removal still waits, and another admin's signature suspends the device again.
- **Test.** `TestARejectedSuspensionOutlastsAChangeOfAdmins`.
