# A report ended with the computer that filed it

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** The front desk reported a stolen laptop, and the helpdesk then replaced the front desk's computer. The report left `pending`, the metrics and the reminders with no word, and the thief kept access.
- **Cause.** A report was open only while its reporter was a member, so that a thief's false reports would end with the stolen device.
- **Fix.** Only the removal of the reported device, or a dismissal, closes a report. Members still pass on a removed device's reports, within its quota, so a desk that was off hears them. Ending only the reports of a device that was itself reported was rejected: a second theft would hide the first.
- **Cost.** An admin dismisses a thief's false reports, of which there are five at most. Stored reports that ended this way open again at the upgrade.
- **Test.** `TestAReportOutlivesItsReporter` in `internal/core/reports`.
