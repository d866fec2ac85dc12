# An approved expiry was dropped behind a bulk edit

- **Found by** an independent tester (a model) of the log.
- **How it showed.** A locum's expiry waited beside an edit that took two tags from 8,300 devices. The access never ended.
- **Cause.** The edit overflowed the precedents, and the merge then dropped restrictions along with grants.
- **Fix.** A dropped precedent leaves [a trace](../merging-exactly.md), so a change is in doubt only on the same topics. Even then, a value that is stricter than the present one holds.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
