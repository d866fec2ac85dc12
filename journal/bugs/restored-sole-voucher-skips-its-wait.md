# A restored sole voucher skipped its wait

**Found by** an independent tester (a model) of the storage fixes.

**How it showed.** A removed laptop got a tunnel to a restored gateway that had heard from one of its five devices. The backup was from just after `init`, or held a change with four of five signatures, which one admin then completed.

**Cause.** Two shortcuts in [the wait](restored-sole-voucher-renews-itself.md). A roster with no devices ended it for good. And any entry that a local command saved counted as the word of a quorum, though only a quorum of new votes must include an admin who knows that the log is further on.

**Fix.** The first shortcut is deleted. An entry counts only if every one of its votes was cast at this device since the daemon started.

The tester also showed that approvals made while the daemon is stopped do not end the wait, though `status` asked for just that. They still do not: a note of them on disk would be copied into the next backup, and be believed after the next restore. `status` and the manual now say that the daemon must run.

**Cost.** A restored sole voucher with no device but phones needs the admins. They must all sign at it.

**Tests.** `TestARestoredSoleVoucherThatKnewNoDeviceStillWaitsForThem` and `TestVotesFromBeforeARestoreDoNotWakeASoleVoucher` in `internal/core/replica`.
