# Returning agents served a revoked helpdesk

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a power cut, agents approved a thief's requests in 9 of 14 tries.
- **Cause.** Requests are pushed as a link comes up, ahead of the waiting revocation.
- **Fix.** An agent answers a request only after fetching what a quorum of vouchers holds.
- **Cost.** A round trip for each request. Without the vouchers, only removals are approved, after 8 s, so agents that are all cut off from a revocation can still remove.
- **Test.** `TestAnAgentApprovesOnlyFromACurrentView` in `internal/people/cli`.
