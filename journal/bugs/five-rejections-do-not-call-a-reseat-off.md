# Five rejections did not call a reseat off

**Found by** an independent tester (a model) of every promise, in a mesh that was half upgraded. The third release has it too.

**How it showed.** Three admins agreed to a reseat, the voucher came back, and five others rejected it. One of the three and four of the five then could not land an ordinary change.
The approval of that change by any of the three proposed the reseat again, unannounced. A reseat that all nine had rejected was still in `pending` 80 entries later, and kept the alert for waiting changes firing.

**Cause.** A quorum's rejection ends every other change, and three places excepted a reseat.

- A rejecter denied the motion only if an ordinary entry could not pass it. With few agreed, it could, so nobody denied it, and those few stayed bound.
- An approval of a reseat never lapsed.
- Any entry of a reseat kept its change in `pending`.

**Fix.** Once a quorum has turned a reseat down, its last rejecter begins the recall, which the others join with their next command. Approvals of it lapse, and it leaves `pending` with the next entry. Until then it shows as called off: hiding it sooner failed the test that expects those words.
Only the tools change.

**Second fix.** Those who agreed are free only when five have denied the motion, so the first four rejecters each had to run one more command. Now `reject` itself denies the motion.
That had been ruled out because every tool joins a recall, so one admin could have spoilt every round. The missing rule was that a recall which only rejecters have signed speaks only for them.
Agents would then have moved again after the third rejection, with a motion that those three had not denied. So no tool moves while too few admins are left to agree.

**Cost.** If three reject a reseat and one of them relents, the round starts again.

**Test.** `TestThoseWhoAgreedToARejectedReseatWaitForNoRejecter` and `TestFiveRejectionsFreeThoseWhoAgreedToAReseat` in `internal/core/signer`. `TestAReseatThatWasTurnedDownCanBeProposedAgain` guards the way back, and passed before too.
