# After a short freeze a thief's packets passed before the order was read

**Found by** an earlier review, and shown on real daemons by an independent tester (a model): up to 222 datagrams after a stop of 7 s.

**Cause.** Only a stop of 10 s counted as a sleep. After a shorter one, the readers of orders and of tunnels raced.

**Fix.** After any gap of 2 s between two readings of the clock, the tunnels wait half a second before they judge a packet. Nothing is dropped.
It is a head start and no proof: a process that is stopped again within that half second races again.

**Cost.** Half a second's delay after such a gap, and one more reading of the clock for each batch of packets.

**Test.** `TestPacketsWaitForOrdersAfterAShortPause`.
