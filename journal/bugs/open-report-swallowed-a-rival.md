# Any open report swallowed a stolen code's alarm

- **Found by** a tester (a model), with real daemons.
- **How it showed.** The thief reported itself as a test. The real machine then asked, and no hub ever said so.
- **Cause.** A hub took any open report on the member for another hub's.
- **Fix.** Only another voucher's report in the same words counts.
- **Cost.** None.
- **Test.** `enrol_stolen.txtar`.
