# Five rejections did not call a reseat off

**Found by** an independent tester (a model) of every promise, in a mesh that was half upgraded. The third release has it too.

**How it showed.** Three admins agreed to a reseat, the voucher came back, and five others rejected it. One of the three and four of the five then could not land an ordinary change.
The approval of that change by any of the three proposed the reseat again, unannounced. A reseat that all nine had rejected was still in `pending` 80 entries later, and kept the alert for waiting changes firing.

**Cause.** A quorum's rejection ends every other change, and three places excepted a reseat.

- A rejecter denied the motion only if an ordinary entry could not pass it. With few agreed, it could, so nobody denied it, and those few stayed bound.
- An approval of a reseat never lapsed.
- Any entry of a reseat kept its change in `pending`.

**Fix.** Once a quorum has turned a reseat down, its last rejecter begins the recall, which the others join with their next command. Approvals of it lapse, and it leaves `pending` with the next entry. Until then it shows as called off: hiding it sooner failed the test that expects those words.
Only the tools change. One rejection still begins no recall, or one admin could spoil every round.

**Left open.** Those who agreed are free only when five have denied the motion, so the earlier rejecters must each run one more command, such as the approval of the next change: `TestKnownThoseWhoAgreedToARejectedReseatWaitForItsFirstRejecters`.

**Cost.** None.

**Test.** `TestFiveRejectionsFreeThoseWhoAgreedToAReseat` in `internal/core/signer`. `TestAReseatThatWasTurnedDownCanBeProposedAgain` guards the way back, and passed before too.
