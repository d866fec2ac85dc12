# Stalled uploads grew a userspace daemon

This is still open.

- **Found by** an independent tester (a model) of stress.
- **How it showed.** 100 stalled uploads took 120 to 390 MB, and a port allows 4,096 from one caller.
- **Cause.** Every connection had buffers of 512 KiB, or more on a long path.
- **Failed attempt.** Past 64 connections with one address, the nth got fixed buffers of 64/n of that. With 600 stalled uploads a daemon peaked at 164 MB against 228, in one run of each. But a new tester found that 70 idle connections cut an upload from 170 to 16 Mbit/s at 100 ms, so it was undone.
- **Next.** Ration by the bytes that a caller's connections hold, and not by their number.
- **Test.** `TestKnownIssueOneCallersConnectionsMayHoldAGigabyte` in `internal/device/tunnel/usernet`.
