# A removal that was on disk at the start ended no connection

**Found by** an independent tester (a model) of [the fix for containers](removed-device-keeps-its-connections-to-a-container.md).

**How it showed.** A removal was imported while a server's daemon was stopped. After the start, the removed laptop's connection still held a service's only slot. No data passed.

**Cause.** Sockets were aborted only when the view changed, and the kernel's outlive a daemon.

**Fix.** A daemon on TUN does it once as soon as it has tried to sync.

**Cost.** One listing of the sockets at each start.

**Test.** `TestARemovalThatIsOnDiskAtTheStartEndsItsConnections`.
