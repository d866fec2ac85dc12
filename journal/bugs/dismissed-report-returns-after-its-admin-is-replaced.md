# A dismissed report returned for good after its admin was replaced

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** A gateway was off during a false alarm, a laptop missed the dismissal, and the admin got a new key. The laptop handed the gateway the report, and its webhook sounded the alarm for ever.
- **Cause.** A retired admin's dismissal counted only at a device that had held the report before the retirement.
- **Fix.** It also counts if the reporter dated the report before the retirement was signed, by that entry's middle vote. The retired key chooses neither time. A first version compared milliseconds with a vote's whole seconds, and the tester's script, which does both within a second, still failed. A date over three years earlier is taken for a clock that was lost. Taking a voucher's word instead was ruled out, since one that lies could then hide a theft.
- **Cost.** A stolen, retired key can dismiss a later report whose reporter's clock is set before the retirement. The admins are told of that, as of any dismissal. In format 1 votes have no time, so the old rule stands there.
- **Test.** `TestARetiredAdminsDismissalReachesADeviceThatHeardOfTheReportLate` in `internal/core/reports`.
