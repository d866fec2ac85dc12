# An upload is slow when a clean path turns lossy

- **Found by** a tester (a model) of uploads.
- **How it showed.** A study of 24 MiB took about 60 s over 600 ms and 1% loss, in place of 23, if the tunnel had just carried one with no loss.
- **Cause.** The sender kept its messages only for a tunnel's first 2,000 packets. And beside a clean past, the receiver took ordinary losses for congestion.
- **Fix.** Each upload starts as a new tunnel's does. Losses that go on after the sender has slowed count as the line's own. [The figures](../lossy-links.md#a-path-that-turns-lossy) give each part's gain.
- **Cost.** Copies of each upload's first 2,000 packets on a far path, for 2.5 s.
- **Tests.** `TestAnUploadAfterACleanOneIsRepairedFromItsStart` and `TestLossesThatGoOnAfterTheSenderHasSlowedAreTheLinesOwn` in `internal/device/tunnel/repair`.
