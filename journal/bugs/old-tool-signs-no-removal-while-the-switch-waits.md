# The previous tool could sign no removal while the switch waited

- **Found by** the upgrade tests. `set format` warned of it.
- **How it showed.** Once `set format 4` was proposed, every command of the previous release failed at an upgraded daemon, with `needs-upgrade`.
- **Cause.** That tool refuses a whole snapshot for one entry that it cannot read.
- **Fix.** Until the switch is accepted, the daemon puts its entries inside a lock of no voucher set, which that tool passes over. The tool then sees what a daemon of its own release would show.
  A new kind of export lost, because this release's tool would need a fallback for the previous daemon.
- **Cost.** An entry that the previous tool proposes rivals the switch, so the admins may need one more round of votes.
- **Test.** `TestThePreviousToolRemovesADeviceWhileTheSwitchWaits` in `e2e/upgrade`.
