# A rejected typo stopped five admins who all ran agents

- **Found by** a model that studied the log's rules, on the real programs.
- **How it showed.** One of nine admins proposed an edit with a typo, and all five who were at work rejected it. One laptop was off. The five then approved the right edit and a theft's removal, and neither was logged.
- **Cause.** Only an entry shows a change to the other admins, and only a vote makes a device keep an entry. So even a key with an agent voted for its own proposal. The four absent admins could have saved the typo with that vote, so its proposer could not pass it.
- **Fix.** Such a key proposes by a [notice](../notices.md), and votes once a quorum has approved. An admin can no longer reject a change whose quorum of approvals is in its own record. For keys with no agent the wait stays, and the refusal names `qmesh agent`.
- **Cost.** If the proposer's agent is down when the change is decided, that admin's next command or one more admin must vote. A mistyped replacement still gets a real vote, since it removes a device.
- **A fault in the fix.** A tester (a model) left an agent of release 9ee9c0cb running after the upgrade. The new tool proposed by a notice, which that agent never replaced, and the change waited. Agents now hold a second lock, and without it the tool proposes by a vote.
- **Tests.** `TestABareQuorumOfAgentsPassesItsOwnTypo` and those beside it, in `internal/core/signer/sparing_test.go`.
