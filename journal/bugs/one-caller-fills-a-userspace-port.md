# One caller could fill a userspace port

- **Found by** a developer (a model), by reading.
- **How it showed.** With 4,096 idle connections to an exposed port, one member kept every other waiting. Only the gate's 32,768 flows bounded its connections through a userspace gateway.
- **Cause.** The places were counted for the port, and not for each caller.
- **Fix.** Each caller's address has 4,096 places, and 512 more of its connections may wait. A port has 512 places besides.
- **Cost.** Further connections are reset, where they waited. Two callers together can still fill a port.
- **Test.** `TestOneCallerCannotTakeEveryPlaceOfAPort` in `internal/device/userspace/proxy`.
