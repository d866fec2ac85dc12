# A large site with one way out heard late

**Found by** the simulator, and shown on real daemons by an independent tester (a model): 100 s at a site of 17 with 10 hubs.

**Cause.** The devices of a large lost site took turns, to keep it within 300 entries in its NAT. That figure was ours, and the 30 s are the customer's.

**Fix.** Up to 1,600 pairs of a device and a hub, each device tries each hub by UDP once in 16 s. The same case now takes 16 s at its worst.

**Cost.** While a site of 70 with 14 hubs is lost, it holds about 1,200 entries in its NAT and sends 54 kbit/s more. Sites that looked this fast already are unchanged.

**Test.** `TestASiteOfAnySizeFindsAWayOutThatOnlyOneLaptopHas`, which now holds UDP to 30 s.

**Still open.** Sites past 1,600 pairs. A way that passes only TCP [was mended later](lone-way-out-by-tcp-is-found-late.md).
