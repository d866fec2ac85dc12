# A standby is never ready after eight replacements

This is still open, and no fix was tried.

- **Found by** a model, whose part was not recorded.
- **How it shows.** A gateway that holds eight former keys gives its standby nine. The standby cannot save them, so it is never ready.
- **Cause.** A device keeps at most eight former keys. They travel in one datagram, and each call to a roaming phone is made under every one.
- **Why it stays.** A higher bound only moves the fault. Dropping the oldest key could cut off a phone that has been switched off, since the log does not say which key a phone's settings name.
- **Test.** `TestKnownIssueAPairIsNotReadyAfterItsGatewaysEighthReplacement` in `internal/device/gateway/pair`.
