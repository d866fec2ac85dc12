# `pending` ignores a vote that was cast at a removed device

- **Found by** the simulator, in landing seeds 4508234211 and 4508307722.
- **How it showed.** `pending` said that an approved change needed only any admin's vote. One admin's tool refused it, as `undroppable` or `may-be-saved`. A bare quorum that follows only `pending` then never lands the change.
- **Cause,** from the traces. That admin had voted for another change at a removed device. The refusal goes by the vote record, and the advice by the entries that the device holds.
- **The trigger.** That vote was on an opener under the earlier admins, which no device kept. Today's admins' denials say nothing about it, so that one admin could sign no opener that dropped the change.
- **Fix.** `pending --key` drafts the opener that the key would sign, puts it to the signing rules, and prints any refusal. With no key, `pending` names the admins whose votes are lacking, and promises none of them.
- **Test.** `TestTheAdviceAsksOnlyForVotesThatThosePresentCast` has the first seed. The second has another history now.
