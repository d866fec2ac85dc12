# A clinic's first rules closed it

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** The rules waited behind an unrelated bulk edit. They were dropped, and the network closed all the same.
- **Cause.** With the precedents overflowed, every rule counted as overruled.
- **Fix.** A dropped precedent leaves [a trace](../merging-exactly.md), so a change is in doubt only on the same topics.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
