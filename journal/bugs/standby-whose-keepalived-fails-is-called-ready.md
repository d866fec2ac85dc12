# A standby whose keepalived kept failing was called ready

**Found by** an independent tester (a model) of packaging and outside systems.

**How it showed.** Nothing took over when the gateway died.

**Cause.** One poll at each restart of the service counted as supervision.

**Fix.** The service must have polled for half a second without a break.

**Cost.** A pair is ready that much later.

**Test.** `TestAServiceThatKeepsRestartingIsNotReady` in `internal/device/gateway/pair`.
