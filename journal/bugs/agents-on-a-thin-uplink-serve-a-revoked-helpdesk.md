# Agents on a thin uplink served a revoked helpdesk

- **Found by** an independent tester (a model) of delegation.
- **How it showed.** Three agents returned behind 256 kbit/s links, with a large inventory and a revocation to fetch. After 8 s they approved the revoked key's addition, and once the thief became a member.
- **Cause.** A device could not show that it held all of a very long queue. So an agent went ahead after 8 s if the vouchers merely answered.
- **Fix.** That exception is gone. A summary that is cut short includes a digest of the whole, so a long queue can be shown to be the same.
- **What that uncovered.** An agent at a sole voucher also waited for a newcomer's word, which never counts. The exception had hidden that. It now asks only members.
- **Cost.** A helpdesk's additions and edits wait for the fetch. Beside vouchers of the fifth release, they also wait while over 500 votes and entries do.
- **Test.** `TestAnAgentApprovesOnlyFromACurrentView` in `cli`, and `TestMembersThatHoldTheSameLongQueueAreLevel` in `replica`.
