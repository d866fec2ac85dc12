# `visits` called a try at a dead service `carried`

- **Found by** an independent tester (a model).
- **How it showed.** With `--expose`, a laptop tried a port whose program was not running, and the journal said `carried`.
- **Cause.** The daemon completed the handshake before it dialled the program.
- **Fix.** An exposed port dials first, as a routed subnet does. The caller is refused, as it would be on a TUN interface. At first all ports shared their bounds, and a second tester's hung service shut out a healthy one.
- **Cost.** The handshake waits for the service. One caller opens at most 128 connections to a port at a time, and its further SYNs have to be sent again.
- **Test.** `TestAnExposedPortIsClosedWhileItsServiceIsDown` in `internal/device/tunnel/diag`, and `TestAServiceThatHangsHoldsUpNoOtherPort` in `internal/device/userspace/usernet`.
