# A retired standby stayed

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** A concurrent shared address on a second subnet made the whole pair again.
- **Cause.** The merge overruled a pairing one subnet at a time.
- **Fix.** A retirement overrules the whole pairing.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
