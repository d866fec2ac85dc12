# An export left out a saved change once its device had imported a newer file

- **Found by** an independent tester (a model) of the core, against every promise.
- **How it showed.** A change was saved at a clinic that works by files, and passed over elsewhere. After the clinic imported a file from 100 entries on, its own exports lacked the change, however many went to and fro.
- **Cause.** A device offers an old saved entry only once it has the history that shows it to be owed. By files that history never comes.
- **Fix.** An export holds every saved entry that its device does. A voucher can tell whether it is owed.
- **Cost.** An entry that did land long ago stays in that device's exports, and is refused as old. `pending` at the device itself still shows nothing until the history comes.
- **It caused** [a failed import at the third release](third-release-fails-an-import-with-an-old-saved-entry.md), which is open.
- **Test.** `TestAnExportHoldsASavedEntryWhoseFateItsDeviceCannotTell` in `internal/core/chain`.
