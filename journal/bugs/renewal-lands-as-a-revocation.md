# A busy helpdesk turned its renewal into a revocation

- **Found by** an independent tester (a model) of the known faults.
- **How it showed.** A renewal waited through 260 of the helpdesk's edits, and ended the delegation.
- **Cause.** The edits overflowed the precedents, so the grant was dropped.
- **Fix.** A dropped precedent leaves [a trace](../merging-exactly.md), so a change is in doubt only on the same topics. Agents also hold edits back while a renewal waits.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
- **Wrong turns.** The first version left delegations out of the new check. The comparison with the fifth release caught that.
