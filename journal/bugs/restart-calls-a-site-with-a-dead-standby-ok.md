# A restart called a site with a dead standby ok

- **Found by** an independent tester (a model) of the fixes to the fleet's health.
- **How it showed.** A degraded site became ok for good at each voucher that restarted.
- **Cause.** [The fix for live standbys](live-old-standby-is-called-silent.md) kept only in memory that a standby had spoken.
- **Fix.** A voucher stores that.
- **Cost.** A voucher that never heard the standby still does not miss it.
- **Test.** `TestAVoucherThatRebootsStillMissesADeadStandby` in `internal/core/fleet`.
