# Replacing the issuer hid a stolen code

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The computer that had run `invite` was replaced after the thief was added. The real machine's request raised no report.
- **Cause.** Hubs dropped used codes together with their issuer.
- **Fix.** [The log records the code](../codes-in-the-log.md), and every hub takes a slip under it for good.
- **Cost.** See that page.
- **Test.** `TestASecondKeyIsReportedWhateverTheHubsHaveForgotten` and `TestEachAdditionByCodeIsReadOnce`.
