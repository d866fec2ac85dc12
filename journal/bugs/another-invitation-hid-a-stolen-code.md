# Another invitation hid a stolen code

- **Found by** a tester (a model), with real daemons.
- **How it showed.** Among 14 hubs, the thief and the real machine asked at different ones. The real machine's request raised no report.
- **Cause.** No hub held both slips.
- **Fix.** [The log records the code](../codes-in-the-log.md), and every hub takes a slip under it for good.
- **Cost.** See that page.
- **Test.** `TestASecondKeyIsReportedWhateverTheHubsHaveForgotten` and `TestEachAdditionByCodeIsReadOnce`.
