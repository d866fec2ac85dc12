# Commands hung at a daemon that had no socket

- **Found by** an independent tester (a model), as a lead, and shown by a developer (a model), who deleted the socket. A daemon that starts on a full XFS disk has none either.
- **How it showed.** `status` waited 30 s, and then said that the database was in use by another process. By the code, commands that need a daemon said that none was running, and a second `up` waited for good.
- **Cause.** With no socket, a running daemon looked like a stopped one whose directory a command held.
- **Fix.** The socket for guests needs no disk. If that answers and the daemon's own is missing for 2 s, each of them says so, and what to do.
- **Cost.** None. Only Linux has a socket for guests, so elsewhere the wait is as it was.
- **Test.** `TestADaemonWithNoSocketIsNotTakenForStopped` in `internal/device/api`.
