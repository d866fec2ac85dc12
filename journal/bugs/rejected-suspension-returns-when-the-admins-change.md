# A rejected suspension returned when the admins changed

- **Found by** an independent tester (a model) of the log.
- **How it showed.** Five of nine admins lifted a quarantine. Adding a tenth admin, or replacing one of the five, cut the laptop off again.
- **Cause.** The rejections were held to today's quorum.
- **Fix.** They are enough if they were a quorum at any time since the first. From format 5 on, a change that retires an admin logs each rejected signature, since not every device can get a retired admin's word.
- **Cost.** A retirement that was proposed before such a rejection must be proposed afresh. Earlier formats cannot log that, so the tools refuse such a retirement until the signer withdraws, or a quorum of those who stay has rejected the removal. A thaw is never held up.
- **Not chosen.** Passing on retired admins' words would let a stolen retired key help to free a thief.
- **Failed attempt.** We counted every retired admin as against. Another tester then freed a thief by replacing one of the signers, so we undid that.
- **Test.** `TestInFormat4ARetirementWaitsUntilItUndoesNoRejection`, `TestARejectedSuspensionOutlastsAChangeOfAdmins` and `TestARejectedSuspensionOutlastsItsRejecters`.
- **A later case.** Another tester retired a rejecter while quarantine was off, and nothing was logged. Now it is, for removals of up to 64 devices: `TestARejectionOutlastsItsAdminsWhileQuarantineIsOff`.
