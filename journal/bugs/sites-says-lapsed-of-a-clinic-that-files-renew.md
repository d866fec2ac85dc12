# `status --sites` called a clinic lapsed while files renewed it

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Carried files renewed a dark clinic. Every voucher said `lapsed`, with no time left, while a removed laptop still connected there.

**Cause.** The bound on a site's leases counted only from its last pulse.

**Fix.** The device that fetches the grants tells every voucher, and repeats that for a lease. They keep the longer bound, also through a restart.

**Cost.** One datagram to each voucher every ten rounds, while an errand runs. A site whose file never gets back is shown as `dark` for one lease more. A voucher that never hears from that device, or a device of the seventh release, leaves the old bound. `receipts` gives one that holds regardless.

**Test.** `TestASiteThatFilesRenewHasNotLapsed` in `internal/core/fleet`.
