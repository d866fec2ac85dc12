# Stalled uploads grew a userspace daemon

- **Found by** an independent tester (a model) of stress.
- **How it showed.** 100 stalled uploads took 120 to 390 MB, and a port allows 4,096 from one caller.
- **Cause.** Every connection had buffers of 512 KiB, or more on a long path.
- **Fix.** Past 64 connections with one address, the nth gets 64/n of that, and at least 16 KiB. So 4,096 may hold 175 MiB each way on a short path, where they could hold 2 GiB. Each also has 64 KiB for copying. With 600 stalled uploads a daemon peaked at 164 MB against 228, in one run of each.
- **Cost.** Those later connections are slower on a long path. The first 64 can still grow to 12 MiB each there.
- **Test.** `TestOneAddressesConnectionsShareTheirBuffers` in `internal/device/tunnel/usernet`.
