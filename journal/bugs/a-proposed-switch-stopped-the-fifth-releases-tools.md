# A proposed switch to format 5 stopped the fifth release's tools

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** Once `set format 5` was proposed, and even after its rejection, the fifth release's tool failed every command at an upgraded daemon, `remove` too.
- **Cause.** A snapshot hid only entries of format 4 from older tools. No test ran the fifth release beside this one.
- **Fix.** A snapshot hides the entries of every format above the accepted log's, and their approvals. A first attempt hid them under format 4's mark, which the fifth release knows and opens, so each format has its own.
- **Cost.** None.
- **Test.** `mixed-switch-5.txtar`, and `TestThePreviousToolRemovesADeviceWhileTheSwitchWaits`
