# A port scan kept new connections from the standby

- **Found by** an independent tester (a model) of standby gateways, as a lead from one run.
- **How it showed.** During a scan, four takeovers of four reset most connections that were 3 s old, while the pair said ready.
- **Cause.** The leader sent its notes in order, 16 in each round trip, and each log entry put a fresh copy of them all in front.
- **Fix.** Only each connection's latest note waits. Those in use go first, and of them the newest. The scan was not run again on daemons.
- **Cost.** None known.
- **Test.** `TestANewConnectionIsMirroredAheadOfAPortScan` in `internal/device/gateway/pair`.
