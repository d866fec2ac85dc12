# A restart leaves an alarm without its end

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** A notifying gateway lost its uplink, and was power-cycled. It then posted the `site-dark` that it had shelved, and never a `site-back`.
- **Cause.** An alarm ended only on a change that the same run saw. Being cut off was not stored, and another site's darkness was dropped after five rounds. Reading found two more: a suspension that was posted and then released while no daemon ran, and a dark site that is removed.
- **Fix.** Open alarms are stored with no age limit, once for the log and once for each webhook, there in one write with the event. Each ends by how things are now. What waits and a freeze are listed afresh from the ledger, and needed nothing.
- **Cost.** One small write for each alarm and its end. The shelved `site-dark` is still posted, with its time, ahead of its end. A device that stops being a voucher can no longer tell, and ends none (`known_test.go` in `internal/core/fleet`). A `site-back` from it could be untrue. So could one for a site that has lost its gateway and has only one laptop, which never speaks for it, as an independent tester (a model) of this fix found. No fix was tried for either.
- **Tests.** `internal/core/fleet/alarms_test.go`, and `TestAnAlarmThatWasPostedIsKeptUntilItEnds` in `internal/device/notify`.
