# One dead switch took a pair off every LAN

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** A second LAN lost its switch, and both machines gave up the healthy LAN's address too.

**Cause.** One obstacle stood for all addresses.

**Fix.** A machine holds the addresses of the LANs that it is on. It yields for a missing LAN only to a partner that has them all.

**Cost.** keepalived restarts when a LAN goes or returns, which pauses the others as a takeover does.

**Test.** `TestADeadLANAffectsOnlyItsOwnAddress` in `internal/device/gateway/pair`.
