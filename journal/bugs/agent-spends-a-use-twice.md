# An agent that lost its record spent a use twice

- **Found by** an independent tester (a model) of the known faults.
- **How it showed.** A delegation of one use removed two laptops.
- **Cause.** Only the record holds the uses that an agent has pledged and the log has not spent.
- **Fix.** Recovering a lost, copied or restored record forfeits every use of the present delegations. No wait would do, since a quorum's approval can stay out of sight for any time.
- **Cost.** That agent serves a delegate again only after a renewal.
- **Test.** `TestAnAgentThatLostItsRecordSpendsNoUseAgain` in `internal/core/signer`.
