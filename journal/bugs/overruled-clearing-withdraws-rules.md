# An overruled `rules clear` still withdrew a clinic's own rules

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** Beside `rules add`, it took away `any -> any any`, and the clinic's computers lost each other.
- **Cause.** Clearing withdraws `network:*` rules, and the clinic's own rule overlapped one.
- **Fix.** Clearing takes nothing from the network's own members.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`.
