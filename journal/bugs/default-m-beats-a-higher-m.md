# The default M beat a higher one

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** With three vouchers, `set m default` overruled `set m 2`.
- **Cause.** The default always ranked as nearly 3.
- **Fix.** It ranks as the number that it stands for.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
