# Agents trusted a restored voucher

- **Found by** an independent tester (a model) of the fixes to restores.
- **How it showed.** A restored voucher had lost a waiting revocation. Agents approved the revoked key's addition, and their votes then proved the voucher.
- **Cause.** They took its word that they had missed nothing.
- **Fix.** An agent counts neither a voucher that waits after a restore, nor its own restored device. A helpdesk's removal is still approved after 8 s.
- **Cost.** A second round trip for each request.
- **Test.** `TestAnAgentApprovesOnlyFromACurrentView` in `cli`.
