# A firewall's reload reopened a paused daemon's LAN

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** The watch had closed the LAN of a machine that was moved while its daemon was paused. `nft flush ruleset` opened it for good.
- **Cause.** The watch closed each LAN once, in the table that a flush removes.
- **Fix.** It closes them again whenever that table is gone.
- **Cost.** The LAN is open from the flush until the watch next looks.
- **Test.** `TestTheWatchEndsTheProofOfAPausedDaemon` in `e2e/guards`.
