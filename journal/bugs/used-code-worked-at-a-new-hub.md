# A used code admitted a second machine at a new hub

- **Found by** a tester (a model), with real daemons.
- **How it showed.** While the first hub was down, a removed laptop's code admitted another machine, with no report.
- **Cause.** `invite --csv` gave new hubs the code without its slip.
- **Fix.** [The log records the code](../codes-in-the-log.md). For an addition that records none, `invite` passes the slip on after issuing.
- **Cost.** One more pass over the hubs, for such additions only.
- **Test.** `enrol_stolen.txtar` and `TestRandomStolenCodes`.
