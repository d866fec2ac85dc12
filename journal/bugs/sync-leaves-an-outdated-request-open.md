# The sync said that all was well while its own request removed a working person's laptop

- **Found by** an independent tester (a model).
- **How it showed.** The wrong account was disabled while an agent was away, and was then mended. The next run ended the alert. The agent came back within 15 minutes, and approved the first run's request.
- **Cause.** A delegate had no way to take a request back.
- **Fix.** A run withdraws each of its open requests that names a device which is no longer to go. It says so in its alert, which is signed and reaches every device, and each device then drops the request. A new message would have been refused by the previous release.
- **Cost.** The alert stands until the request would have ended. A daemon of the previous release passes the alert on, but keeps the request. An admin must still dismiss any report that the stall had raised.
- **Test.** `directory_mended.txtar`.
