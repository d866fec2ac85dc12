# A full disk and a restart reopened an ended access

**Found by** an independent tester (a model) of storage.

**How it showed.** A gateway with a full disk accepted an expiry and showed it as saved. After a restart with no uplink the locum was served again.

**Cause.** Only a suspension or a shorter lease cost the database its stamp when a write failed. And `saved` counted every accepted entry.

**Fix.** Every accepted change counts as taking access away, unless it only adds or removes devices. `saved` counts what is synced.

**Cost.** Such a device has no tunnels after a restart until it renews.

**Test.** `TestADeviceThatCouldNotSaveALossOfAccessRestartsWithNoTunnels` in `internal/device/daemon`, and `TestAnAcceptedEntryIsNotCalledSavedOnAFullDisk` in `internal/core/replica`.
