# Slow vouchers prolonged an access at a device whose clock was right

**Found by** a model, reading the limits.

**How it showed.** After a power cut of two hours, the vouchers' clocks resumed where they had stopped and passed for set. A laptop with a right clock admitted a locum an hour after the expiry.

**Cause.** A device took the date only from the vouchers and the log.

**Fix.** It also ends access by its own clock, while that is over a minute ahead and something speaks for it: a time server, or a battery that carried it on from an agreed date while no voucher that answers has one. Such an ending is not stored, and no access starts by that clock. `status` warns of the difference. A second tester (a model) restarted the daemon, which then counted on from the vouchers' date and let the locum in. So the battery's date is stored too.

Trusting every battery was left out. A laptop whose clock jumps at a boot, as one that shares it with Windows does, would then overrule vouchers with sound clocks.

**Cost.** Such a laptop among vouchers with no batteries ends timed access early until its clock is corrected. Only Linux is asked about a time server.

**Test.** `own_clock_test.go` in `internal/core/lease`.
