# A removal was late after a wide partition healed

- **Found by** the network simulator, in seed 833493. No other of 19,750 fresh seeds missed `cut-off`, `leased` or `sealed`: 16,250 at 0a06a1e5, and 3,500 at 3e247bca.
- **How it showed.** A third of 140 sites returned from a partition in which four orders had been signed. Dozens of uplinks were thin, some hubs' among them. One order came over 30 s after the heal, once the uplinks had recovered.
- **Cause.** The first guess was that the order could not get down to the returning sites. In fact it could not get up. It was signed at a site that passes only TCP 443. Only two hubs offer that port, and both were behind the partition and at 256 kbit/s. The trace of `--watch 's40-*'` shows three waits in a row, counted from the heal:
  1. **At 4 s the site had a connection, and offered nothing on it.** A device sends an order again only when a check shows that the peer is behind. The hub had barred more keys than the site, so it seemed ahead.
  2. **Until 13 s that connection carried the hub's three orders down,** with TCP's repeats under loss, and no answer came behind them. The site's next check left at 15 s, at the pace of a search, and was never answered.
  3. **At 22 s a new connection brought an answer, and the site sent four orders,** since it could not tell which one the hub lacked. The hub's downlink was full too, and the hub had the order only at about 33 s.
- **Fix.** A device remembers which orders came from below, until a hub that is not lost is seen to hold them. It sends those on each new connection to a hub, and trades them even to one that has barred more keys. In that seed the order now leaves at 3.3 s. The overloaded hub had it at 18 s, in place of 33.
- **Then.** The seed still had a late removal, on the way down. Another site that passes only TCP 443 got an order from the same two hubs after 30.7 s. Their downlinks were offered three times what they carry, and [callers now send them less](../one-queue.md#a-hub-that-returns-from-a-partition).
- **Still open.** One draw in six is late, and the others take 25 to 27 s. The test that required a late removal is gone, since any change of packets now decides it by chance.
- **Tests.** `TestAnOrderThatNoHubHoldsGoesFirstOnANewConnection` in `internal/network/overlay`, and `TestACallerKeepsItsLinkToAThinHubToItsShare` in `internal/network/route`.
