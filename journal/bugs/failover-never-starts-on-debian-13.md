# Failover never started on Debian 13

**Found by** an independent tester (a model) of packaging and outside systems.

**How it showed.** The service exited every second.

**Cause.** From 2.3.2 keepalived exits unless it can create `/run/bfd.pid`.

**Fix.** It is given `--no_bfd`, if its build takes that flag. This was checked with a stand-in for that behaviour, and not on Debian 13.

**Cost.** None.

**Test.** `TestKeepalivedIsToldToLeaveBFDAloneOnlyIfItHasIt` in `internal/device/failover`.
