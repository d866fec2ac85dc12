# A dismissed report waited again after 1,024 more had closed

- **Found by** a model, reading the limits.
- **How it showed.** A device that had missed the dismissal offered the report, and every other took it for new.
- **Cause.** Closed reports shared one list of 1,024, whether or not they could be replayed.
- **Fix.** A dismissal is kept until the reporter or the reported device is removed, after which the report is refused anyway. What bounds the list is a refusal: a member with 2,048 dismissed reports can file no more.
- **Cost.** About 500 bytes for each false alarm on every device, for as long as both are members. An earlier release drops the oldest, as before.
- **Test.** `TestADismissalIsKeptWhileItsReportCouldReturn` in `internal/core/reports`. It replaces a test which required that dismissals be dropped, and still checks the bound of 1,024 on the rest.
