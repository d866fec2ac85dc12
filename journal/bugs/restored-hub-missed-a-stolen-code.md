# A restored hub missed a stolen code

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The only hub was restored from before the thief asked. The real machine's request raised no report.
- **Cause.** Only its file said which key had the code.
- **Fix.** [The log records the code](../codes-in-the-log.md), and every hub takes a slip under it for good.
- **Cost.** See that page.
- **Test.** `TestASecondKeyIsReportedWhateverTheHubsHaveForgotten` and `TestEachAdditionByCodeIsReadOnce`.
