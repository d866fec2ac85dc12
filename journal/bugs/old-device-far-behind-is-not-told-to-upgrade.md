# An old device that was far behind was not told to upgrade

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** A laptop of the fourth release missed the switch to format 4 and 33 more entries. It lapsed, as it should, but blamed its uplink.
- **Cause.** So far behind, a device is sent a checkpoint in place of the entries. That release refuses one of format 4 as malformed.
- **Fix.** None. The warning is the old program's, and to reach it every later release would have to serve that one in a way of its own. The fifth release does not have the fault: 34 entries behind a switch to format 5, it said `needs-upgrade`.
- **Cost.** None.
- **Test.** The script `upgrade/old-device-far-behind-is-not-told-to-upgrade.py` in `e2e/known`. `TestTwoReleasesSideBySide` holds this release to the same case.
