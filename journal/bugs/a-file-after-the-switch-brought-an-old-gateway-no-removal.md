# A file made after the switch brought an older gateway no removal

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** A dark clinic's gateway, still on the fifth release, imported a file and went on serving a removed laptop. So did an upgraded server behind it.
- **Cause.** A link hands a device that is behind a switch the orders in logged removals, since it cannot read the checkpoint. A file did not.
- **Fix.** A file follows the link's rule.
- **Cost.** The file of a log that has switched, or of a device that lacks the first entry, also holds the removal signatures of its last 1,024 entries.
- **Test.** `mixed-switch-5.txtar`
