# The SOCKS proxy called a removed device unreachable

- **Found by** reading, after an independent tester (a model) of clients had reported a wrong code.
- **How it showed.** The manual promises code 2 when the gate forbids a connection. A connection to or from a removed device, or to a closed subnet, got code 4.
- **Cause.** The dial refused these before the gate saw a packet, and marked only a missing rule as forbidden.
- **Fix.** It marks each of the gate's refusals, except that of an address which the mesh never had.
- **Cost.** None.
- **Test.** `TestADialToOrFromARemovedDeviceIsForbidden` in `internal/device/userspace`.
