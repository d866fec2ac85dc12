# Nothing reported a fork

**Found by** an independent tester (a model) of storage.

**How it showed.** After [a restored voucher forked the log](restored-sole-voucher-forks-the-log.md), no device said so.

**Cause.** A voucher's word with another head was only ignored.

**Fix.** A device compares each head that a voucher states with its own entry at that position. If they differ, `status` warns and a `problem` event follows. Only a device whose log is at least as long can tell, and the warning freezes nothing.

**Cost.** A lying voucher can raise the warning, which names it.

**Test.** `TestADeviceSaysThatItsVoucherHasAcceptedAnotherEntry` in `internal/core/replica`.
