# Two bulk edits left thousands of devices untagged

- **Found by** an independent tester (a model) of the log.
- **How it showed.** Two unrelated edits of 9,800 devices waited together, and 2,953 missed their tag.
- **Cause.** Each device's edit was compared with every edit of the rival, which spent the entry's budget.
- **Fix.** The rivals' edits are indexed by device.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestTwoEditsOfEveryDeviceBothCount` in `internal/core/roster`.
