# Vouchers that returned never heard of their reseat

**Found by** an independent tester (a model) of disks and recovery. The region with all the vouchers was cut off, and the admins reseated. When the uplink returned the halves never met,
and the old vouchers renewed their region's leases without end.

**Cause.** Hubs are the vouchers at a device's own head. Each half had enough of those, so neither looked further.

**Fix.** The directory remembers which members have been hubs, through a restart too, and counts the invitation's. Each voucher asks every former hub once in 10 s, until a link to it has stood for 5 minutes.

**Cost.** One datagram in 10 s from each voucher to a former hub that is dead and has not been removed. One visit to each live one, after each start.

**Tests.** `TestNewVouchersFindTheHubsThatAReseatPassedOver` and `TestAHubThatLosesItsSeatIsRememberedThroughARestart`.

**What is left.** A voucher knows a former hub only if its daemon ran across the reseat, or if its invitation names it. One such voucher is enough, or [one such border](region-is-never-found-once-a-reseats-voucher-is-replaced.md).
