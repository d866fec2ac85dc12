# An `approve` that failed decided the change

- **Found by** two models that tested the real programs.
- **How it showed.** With a copied record or in a freeze, `approve` exited 1 as `failed`, though its approval had gone out and decided the change. At a device that was behind it failed and sent nothing, and the admin's agent signed the approval later.
- **Cause.** Two rules disagreed. An approval is sent even when no vote can be, but was not then counted as published. And only a failed proposal was taken back out of the key's record.
- **Fix.** One test decides both. If an approval, a new vote or a removal's order has left the key, the command succeeds and says what could not be signed. Otherwise it fails, sends nothing and stores nothing. If the device fails while the signatures are handed over, the state is `unknown` and the changes are listed. A prompt also names any earlier approval that the command will sign.
- **The first fix** counted only signatures on the approved change. That threw away a retiring admin's vote on another entry, without which a reseat could not go on. The script of an earlier bug showed it.
- **Cost.** An `approve` that failed must be run again, as its message says.
- **Tests.** `TestAnApproveThatFailsLeavesNothingForAnAgentToSign` and `TestAnApproveThatCountsInAFreezeDoesNotFail` in `internal/people/cli`.
