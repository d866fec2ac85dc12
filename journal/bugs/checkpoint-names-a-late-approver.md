# A voucher that caught up by a checkpoint named a late approver as a decider

- **Found by** an independent tester (a model).
- **How it showed.** An admin approved, at a dark clinic, a change that was in force already. That clinic's voucher later named the admin among the deciders.
- **Cause.** A checkpoint has no votes for the entries that it passes over, so the voucher kept the quorum that it had seen.
- **Fix.** The voucher notes those entries, and says that it did not see who decided them. It keeps the signatures, which are the proof in an export.
- **Cost.** It says so even if its quorum was the one that was sealed. Another voucher has the names.
- **Test.** `TestAQuorumThatACheckpointPassedOverIsNotKnownToHaveDecided` in `internal/core/account`.
