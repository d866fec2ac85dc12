# A slow start used up the wait for news

**Found by** a model, reading the store. It was shown only in a test.

**How it showed.** A daemon that took 5 s to load its log opened its tunnels on its stored lease, before it could hear of any removal.

**Cause.** The wait began before the log was loaded.

**Fix.** If loading the log or opening the network took over a second, the wait begins again.

**Cost.** Such a device, if it is cut off, opens that much later.

**Test.** `TestASlowStartLeavesTheWaitForNewsWhole` in `internal/device/daemon`.
