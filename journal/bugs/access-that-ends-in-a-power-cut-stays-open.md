# An access that ended in a power cut stayed open

- **Found by** an independent tester (a model) of the faults that the project had admitted.
- **How it showed.** The vouchers had no clock batteries, and resumed where they had stopped. An expired locum reached the archive for as long as the access had left when the power failed.
- **Cause.** A voucher told the date by any clock that was not far behind the log.
- **Fix.** After a reboot on Linux, a clock that neither a hardware clock nor a time server stands behind tells no date, until it is stepped forward or agrees with the mesh's date. A grant has a date only if more clocks told one than may lie.
- **Ruled out.** Doubting the vouchers when the device's own clock is later. That misses an archive whose clock resumed too, and lets one fast clock shut locums out.
- **Cost.** If too few vouchers have set clocks, devices that rebooted refuse members with an expiry until the clocks are set. A clock that was set by hand before the daemon started counts as unset. So does one that chrony set by then, under the packaged unit, which refuses `adjtimex`.
- **Tests.** `TestAnAccessThatEndsInAPowerCutIsOver` and `TestMoreSetClocksThanLiarsGiveTheDateAfterAPowerCut` in `internal/core/lease`.
