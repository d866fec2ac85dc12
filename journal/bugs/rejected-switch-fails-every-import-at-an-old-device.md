# A rejected switch of format failed every import at an older device

- **Found by** independent testers (models) of storage and of upgrades.
- **How it showed.** `set format` was proposed and rejected. From then on each `import` by the earlier release exited with `needs-upgrade`, though it had taken the file.
- **Cause.** Exports still held the dead entry.
- **Fix.** Once nobody backs the switch, or the log has passed it by, an export wraps its entries as a snapshot for signing does. The earlier release's tool still refuses the proposer's next change. Its vote record holds the entry, and to drop that would let the key sign the slot twice. Only the old program could be mended: the key's next entry must list the dead one and account for its changes, which that program cannot read. It signs again once a later entry is accepted.
- **Cost.** None.
- **Test.** `TestAnExportHidesARejectedSwitchFromEarlierReleasesOnly` in `replica`.
