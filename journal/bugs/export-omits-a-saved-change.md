# An export left out a saved change once its device had imported a newer file

- **Found by** an independent tester (a model) of the core, against every promise.
- **How it showed.** A change was saved at a clinic that works by files, and passed over elsewhere. After the clinic imported a file from 100 entries on, its own exports lacked the change, however many went to and fro.
- **Cause.** A device offers an old saved entry only once it has the history that shows it to be owed. By files that history never comes.
- **Fix.** An export holds every saved entry that its device does. A voucher can tell whether it is owed.
- **Cost.** An entry that did land long ago stays in that device's exports, and is refused as old. `pending` at the device itself still shows nothing until the history comes.
- **Not fixed.** An independent tester (a model) of the fix showed that a device of the third release takes what is new in such a file, and still exits 1 with advice to export again. Nothing is lost. That has no test yet.
- **Test.** `TestAnExportHoldsASavedEntryWhoseFateItsDeviceCannotTell` in `internal/core/chain`.
