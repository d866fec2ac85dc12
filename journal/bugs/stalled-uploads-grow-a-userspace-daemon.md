# Stalled uploads grew a userspace daemon

- **Found by** an independent tester (a model) of stress.
- **How it showed.** 100 stalled uploads took 120 to 390 MB, and a port allows 4,096 from one caller.
- **Cause.** Every connection had buffers of 512 KiB, which gVisor could grow to 12 MiB.
- **Failed attempt.** Past 64 connections with one address, the nth got fixed buffers of 64/n of that. With 600 stalled uploads a daemon peaked at 164 MB against 228, in one run of each. But a new tester found that 70 idle connections cut an upload from 170 to 16 Mbit/s at 100 ms, so it was undone.
- **Second failed attempt,** in a trial between two stacks. Once one caller's connections held 8 MiB, each one's buffer shrank to 32 KiB. 200 stalled uploads then held 11 MiB against 49. But that takes back a window which was promised, so the senders repeated their segments until they gave up: all 200 failed, against none. The trial allowed 7 repeats, where a daemon allows 15 minutes of them.
- **Fix.** Each buffer starts small, and [grows only from its peer's budget](../userspace-tcp.md#a-budget-for-buffers). Stalled downloads had the same fault, and get the same rule.
- **Test.** `TestOnePeersStalledConnectionsStayWithinItsBudget` and `TestNoOrderOfLoansPassesABudget` in `internal/device/userspace/usernet`.
