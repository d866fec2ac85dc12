# A leader with a slower clock could not call phones

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** With clocks 5 minutes apart, idle phones stayed dead after a takeover. A corrected clock and a restart did the same.

**Cause.** A phone ignores a handshake that is dated before the last one, and each run dated its own by its clock.

**Fix.** The dates only rise. Their ceiling is saved with the fence, and told to the partner in fields that the fifth release ignores. A ceiling of an hour would save writes, but a gateway that is rebuilt without it would then wait that long.

**Cost.** The fence is rewritten at most once in 5 s while a gateway calls phones.

**Test.** `TestAStandbyDatesItsCallsAfterAFastGateways` in `internal/device/gateway/pair`, and `TestAGatewayWhoseClockIsPutBackStillCallsItsPhonesAfterARestart` in `internal/device/tunnel/session`.
