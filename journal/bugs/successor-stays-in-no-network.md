# A successor stayed in `no-network`

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** It was in that and in another network, and a false `deny` passed.
- **Cause.** A replacement inherited `no-network` like any other.
- **Fix.** It no longer does.
- **Cost.** Format 5. An older log still has the fault.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
