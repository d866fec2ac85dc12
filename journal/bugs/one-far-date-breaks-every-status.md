# One alert with a far date broke `status` on every device

- **Found by** an independent tester (a model) of bad input from members.
- **How it showed.** A delegate signed an alert that was due in the year 10000. `status`, `pending` and `report` then failed on every device, even after a restart.
- **Cause.** `Alerts.Receive` took any date, and JSON cannot write such a year.
- **Fix.** `wire.Instant` is the one reader of times that another device chose. An alert whose date it cannot read counts as overdue, so the admins are told which delegate sent it. Refusing such an alert was tried first, but that drops its text, and tells nobody. The other dates that members choose were bounded by their width, or by copies of that function.
- **Test.** `TestAnAlertThatIsHeldCanBeShown` in `internal/core/delegation`.
