# A removal was late after a wide partition healed

- **Found by** the network simulator, in seed 833493. No other of 19,750 fresh seeds missed `cut-off`, `leased` or `sealed`: 16,250 at 0a06a1e5, and 3,500 at 3e247bca.
- **How it showed.** A third of 140 sites returned from a partition in which four orders had been signed. Dozens of uplinks were thin, some hubs' among them. One order came over 30 s after the heal, once the uplinks had recovered.
- **Cause.** The first guess was that the order could not get down to the returning sites. In fact it could not get up. It was signed at a site that passes only TCP 443. Only two hubs offer that port, and both were behind the partition and at 256 kbit/s. The trace of `--watch 's40-*'` shows three waits in a row, counted from the heal:
  1. **At 4 s the site had a connection, and offered nothing on it.** A device sends an order again only when a check shows that the peer is behind. The hub had barred more keys than the site, so it seemed ahead.
  2. **Until 13 s that connection carried the hub's three orders down,** with TCP's repeats under loss, and no answer came behind them. The site's next check left at 15 s, at the pace of a search, and was never answered.
  3. **At 22 s a new connection brought an answer, and the site sent four orders,** since it could not tell which one the hub lacked. The hub's downlink was full too, and the hub had the order only at about 33 s.
- **Fix.** A device remembers which orders came from below, until a hub that is not lost is seen to hold them. It sends those on each new connection to a hub, and trades them even to one that has barred more keys. In that seed the order now leaves at 3.3 s. The overloaded hub had it at 18 s, in place of 33.
- **Then.** The seed still had a late removal, on the way down. Another site that passes only TCP 443 got an order from the same two hubs after 30.7 s. Their downlinks were offered three times what they carry, and [callers now send them less](../one-queue.md#a-hub-that-returns-from-a-partition).
- **Still open.** One draw in six is late, and the others take 25 to 27 s. At 963b82b7 it was two of four. Chance decides that, so `TestKnownIssueASiteOn443WaitsLongForThinHubsThatReturn` requires only a wait of over 15 s.
- **Tests.** `TestAnOrderThatNoHubHoldsGoesFirstOnANewConnection` in `internal/network/overlay`, and `TestACallerKeepsItsLinkToAThinHubToItsShare` in `internal/network/route`.

## Another attempt

[A scratch test](../../experiments/thin-hubs/returning-hub.patch) plays only the partition and its heal, and counts all that is offered to a returning hub's uplink, with TCP's repeats. It has room for 32 kB a second each way.

| seconds after the heal | in, kB/s | lost | out | lost | the largest parts of what goes out |
|---|---|---|---|---|---|
| 0 to 5 | 126 | 72% | 129 | 74% | orders by UDP 62 and by TCP 25 |
| 5 to 10 | 49 | 35% | 77 | 58% | orders by TCP 23, checks 21, TLS handshakes 11 |
| 10 to 15 | 39 | 19% | 52 | 40% | checks 17, orders by TCP 14, TLS handshakes 7 |

The hub names its lowest budget within 5 s, and nearly all of this is outside any budget. Each row below is the mean of each draw's longest wait, over four to eight draws. A difference of 2 s is chance.

| tried | seconds |
|---|---|
| nothing | 27.4 |
| an order is written on a connection once in 10 s | 26.9 |
| and on only one of a site's connections at first, and the hub checks a connection less often | 26.4 |
| and a lost site's borders all offer their orders on a new connection | 27.5 |
| and the hub makes at most 24 checks a second | 28.3 |
| no handshake for an address that UDP has reached in the last 4 s | 26.7 |
| that, and the third row | **24.5** |
| the same, written properly: the rules for orders hold only at the hub, and its checks are not held back | 29.9 |
| fewer connections from one site, among smaller sites where the first row gave 22.8 | 30.8 |
| a connection that was slow to open is kept for longer, likewise | 26.4 |

**Wrong guess:** that the repeats of orders on connections are the cause, since they are the largest part. Without them the loss stays high enough that a handshake takes 5 to 12 s.
The one row that gained drops checks that the hub's gauge then counts as lost, and one draw of seed 707443 missed `recovery` with it. Without that part the gain was gone, so nothing shipped.

## Pacing the orders by UDP

A hub with a tight budget dropped its orders by UDP once they were half a second in debt, to leave the uplink to its connections. Three draws took 26, 21 and 22 s, where the same draws took 19, 21 and 21 s without it. So that did not ship.
An order in the first TCP flight, before TLS, was not tried. It would change what a web server on a shared port is sent.
