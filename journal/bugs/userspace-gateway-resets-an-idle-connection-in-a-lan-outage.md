# A userspace gateway reset an idle connection in an outage of its LAN

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A scanner that was unplugged for 165 s lost its connection.
- **Cause.** Go's default keepalive gives up after 150 s.
- **Fix.** The proxies' sockets wait for about a day. Their listeners also refuse Multipath TCP, which may not honour the zero linger that marks a failed stream. That was a lead, and was not reproduced.
- **Cost.** A dead connection is held for longer.
- **Test.** `TestASilentConnectionIsNotProbedSoon` in `internal/device/userspace/proxy`.
