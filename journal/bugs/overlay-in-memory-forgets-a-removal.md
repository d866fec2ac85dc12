# A gateway on an overlay in memory forgot a removal at each boot

- **Found by** an independent tester (a model), who set up a gateway as people do to spare an SD card.
- **How it showed.** After a reboot with no uplink, the gateway served a removed device on the lease that the card held.
- **Cause.** The read-only layer is a whole snapshot, with a stamp that matches its database.
- **Fix.** An overlay makes a new file when one from its read-only layer is opened for writing. If the database's identity changes as it is opened, it counts as restored. A tester then got round that with a `chmod` at boot, which makes the new file first. So the database also records when its file was made.
- **Options that lost.** Reading the mount table fails where the upper layer is out of sight, as in a container or after `switch_root`. Distrusting every overlay would take the lease from each container that restarts.
- **Cost.** Such a gateway has no tunnels after a boot until it renews. A snapshot of a block device is still not noticed.
- **Test.** `TestADatabaseUnderAnOverlayThatLostItsUpperLayerIsACopy` in `internal/base/store`.
