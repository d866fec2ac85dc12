# A userspace gateway's flows held large stacks

- **Found by** an independent tester (a model) of clinics in the field.
- **How it showed.** 4,000 small UDP flows grew the daemon by 30 to 66 MiB. The heap held only 9 MiB, and stacks up to 57.
- **Cause.** Each flow looks up its route, and the netlink library puts a buffer of 64 KiB on the stack. The flow's goroutine kept 128 KiB, which each collection only halved.
- **Fix.** A short-lived goroutine makes the look-up, for TCP too.
- **Cost.** One more goroutine as a flow opens.
- **Test.** `TestAFlowThatLooksUpItsRouteKeepsASmallStack` in `internal/device/host/guard`.
