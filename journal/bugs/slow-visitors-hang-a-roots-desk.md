# Slow visitors hung a desk that root owns

- **Found by** an independent tester (a model) of limits and load.
- **How it showed.** 400 visitors with no secret asked for the page's signer and did not read it. The desk grew by 1.1 GB and stopped answering its admin.
- **Cause.** The unprivileged front reaches the desk over one HTTP/2 connection, with the default window of 4 MiB for each answer. It buffered whole answers until the connection's window was spent.
- **Fix.** Each answer has a window of 64 KiB. The front also drops the body of a download, which would otherwise lie unread in the window that uploads share.
- **Cost.** None.
- **Test.** `TestSlowVisitorsCostTheFrontLittleAndHoldNobodyUp` in `internal/people/desk`.
