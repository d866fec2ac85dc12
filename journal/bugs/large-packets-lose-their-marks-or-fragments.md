# Large packets lost their marks, or some fragments

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A call on a narrow path lost its DSCP. With `--uplink 1mbit`, no datagram of 32 KiB arrived.
- **Cause.** Pieces were sent with no marks. The shaper judged each fragment by its wait behind the others.
- **Fix.** Pieces keep the DSCP. The shaper judges a datagram by its first fragment.
- **Cost.** A fragment can wait up to 900 ms.
- **Test.** `TestACallKeepsItsMarksOnANarrowPath` in `e2e/guards`, and `TestALargeDatagramCrossesAnIdleLinkWhole` in `internal/device/tunnel/shaper`.
