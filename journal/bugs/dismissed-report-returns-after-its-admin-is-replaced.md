# A dismissed report returned for good after its admin was replaced

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** A gateway was off during a false alarm, a laptop missed the dismissal, and the admin got a new key. The laptop handed the gateway the report, and its webhook sounded the alarm for ever.
- **Cause.** A retired admin's dismissal counted only at a device that had held the report before the retirement.
- **Fix.** It also counts once M vouchers have sent it, since one of them is honest and has taken it by the same rule. **Still open** at a device with links to fewer, as most laptops have.
- **Tried and undone.** Going by whether the reporter dated the report before the retirement closed it everywhere. But a stolen, retired key could then dismiss a later theft that a machine with a slow clock reported, which is worse.
- **Cost.** A signature check before a stranger's dismissal is refused.
- **In format 4** the reporter signs the length of its log, so every device can tell that a report is from a retired admin's time: `TestARetiredAdminDismissesWhatWasReportedInTheirTime`. A retired key can still dismiss a report from a site that has not heard of the retirement, so [the reporter files that again](retired-key-dismissed-a-dark-sites-report.md). The fourth release cannot read such a report, so format 3 keeps the old form.
- **Test.** `TestARetiredAdminsDismissalCountsOnTheWordOfMVouchers` in `internal/core/reports`, and `known_test.go` there for what is left.
