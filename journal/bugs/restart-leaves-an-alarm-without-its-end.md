# A restart leaves an alarm without its end

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** A notifying gateway lost its uplink, and was power-cycled. It then posted the `site-dark` that it had shelved, and never a `site-back`.
- **Cause.** An alarm ended only on a change that the same run saw. Being cut off was not stored, and another site's darkness was dropped after five rounds. Reading found two more: a suspension that was posted and then released while no daemon ran, and a dark site that is removed.
- **Fix.** Open alarms are stored with no age limit, once for the log and once for each webhook, there in one write with the event. Each ends by how things are now. What waits and a freeze are listed afresh from the ledger, and needed nothing.
- **Cost.** One small write for each alarm and its end. The shelved `site-dark` is still posted, with its time, ahead of its end.
- **Two more cases.** The collectors tell a former voucher nothing, and tell nobody of a site that has lost its gateway and has one laptop. A `site-back` at once could be untrue. So whoever owes one now pings that site each round: its vouchers, or with none four of its devices in turn.
- **Tests.** `internal/core/fleet/alarms_test.go`, and `TestAnAlarmThatWasPostedIsKeptUntilItEnds` in `internal/device/notify`.
