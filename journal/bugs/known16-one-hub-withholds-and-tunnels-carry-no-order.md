# A withholding hub kept orders off the tunnels too

**Found by** reading the manual's definition of "connected", and shown on real daemons by an independent tester (a model). The only hub withheld an order, and it did not cross a tunnel in use in 121 s.

**Cause.** Only a device that believed itself lost checked its tunnels, and only the direct ones. A hub that answers checks keeps it from believing so.

**Fix and cost.** [Every tunnel in use is checked after each order](busy-servers-never-pass-an-order-on.md), by its own route. The order now takes under 2 s.

**Test.** `TestAnOrderCrossesATunnelWhileTheOnlyHubWithholdsIt`.
