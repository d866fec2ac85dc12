# A rule's withdrawal missed the device's successor

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** `rules remove` waited behind the laptop's replacement and the removal of 256 phones. It was logged, and the rule stayed.
- **Cause.** Successions shared 256 places with plain removals.
- **Fix.** The roster keeps 2,048 successions besides those places. Past that, the tools refuse the withdrawal.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
