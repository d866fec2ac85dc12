# `pending` ignores a vote that was cast at a removed device

- **Found by** the simulator, in landing seeds 4508234211 and 4508307722.
- **How it showed.** `pending` said that an approved change needed only any admin's vote. One admin's tool refused it, as `undroppable` or `may-be-saved`. A bare quorum that follows only `pending` then never lands the change.
- **Cause,** from the traces. That admin had voted for another change at a removed device. The refusal goes by the vote record, and the advice by the entries that the device holds.
- **Still open.** The refusal names the change and says who must reject it. Four short histories that were meant to show the fault did not, because the advice there did count the hidden vote. So the exact trigger is unknown, and no fix has been tried.
- **Test.** `TestKnownIssueAdviceIgnoresAVoteAtARemovedDevice`.
