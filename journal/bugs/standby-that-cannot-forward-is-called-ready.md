# A standby that could not forward was called ready

**Found by** an independent tester (a model) of packaging and outside systems.

**How it showed.** A drill stopped the subnet.

**Cause.** Readiness ignored `ip_forward`.

**Fix.** Such a machine is not ready, and yields to one that is. The advice outlasts a reboot.

**Cost.** None.

**Test.** `TestAMachineThatCannotForwardIsNotReadyAndYields` in `internal/device/gateway/pair`.
