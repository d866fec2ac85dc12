# A removal waited in a proxy's buffers

- **Found by** an independent tester (a model) of pages and proxies.
- **How it showed.** A clinic on 128 kbit/s reached its hub through a central HTTP proxy, and a member sent it 5 Mbit/s of UDP. Removals took up to 70 s or more. With Squid, 5 of 8 runs passed 30 s.
- **Cause.** The hub saw a fast connection, so the queue formed in the proxy, where an order has no priority. Nothing bounded the bytes on their way from end to end.
- **Fix.** Both ends of such a connection send tallies of what they have read. Tunnels' data waits while more than about 2 s of it, and at least 24 KiB, is on its way. In three runs, the slowest of 15 removals then took 2.7 s.
- **A regression.** An independent tester (a model) of the fix showed that another machine's upload, which delayed the tallies by 3 s, starved a download on an idle link. A tally now bears its sender's time, and the window grows by the delay on the way back. That does not help a connection that opened during the upload, until the queue has once emptied.
- **Cost.** By arithmetic, tallies of up to 2% of the data, and a few round trips for a transfer to reach full speed. On a fast link and three busy cores, the tester measured 90 Mbit/s up for 260, and 190 down for 420. An earlier release drops the first tally, and gets no other.
- **What that left.** During that upload, 16 to 97% of each 10 s of a video now arrived, where the first fix gave at most 14%, and no fix all of it. The sender cannot tell stalled tallies from a stalled download, and the late removal was the worse bug. Also, when a link fell from 50 Mbit/s to 128 kbit/s under load, a removal took up to 43 s behind what the proxy already held.
- **The second fix.** Tunnels now have [a connection of their own](../proxies.md), which mends both.
- **Not covered.** Only a connection through `HTTPS_PROXY` has tallies and a second connection, since tallies would slow a direct one whose way back is congested. A transparent proxy may buffer as much, which nobody had tried. [Every connection has both now](removal-waited-on-a-direct-tcp-connection.md).
- **Test.** `TestAnOrderDoesNotWaitBehindWhatAProxyHasBuffered` in `internal/network/transport`.
