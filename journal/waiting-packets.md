# What a waiting packet may outlive

**Problem.** The independent scenario `dark-clinic` failed once, at 58403e5. A device held eight packets for a peer that had lapsed, then
lapsed itself. Both renewed after the partition, and the packets arrived 31 s late. No tunnel had been open during the lapse, but nothing
from before one should cross after it.

**The first fix** (e853b39) discarded held packets at the next sweep. It had no test. Listing every place where a packet waits, and every
way for a gate to close and reopen, gave eight cases that it missed. Each is now a test that fails on that commit.

| waits in | crossed after | because | now |
|---|---|---|---|
| the hold queue | a lapse between two sweeps | nothing looked in time | each packet expires with the lease that passed it |
| | a lapse, bound for a voucher's subnet | the tunnel stays open, so the sweep saw nothing | the expiry is the packet's, not the tunnel's |
| | a sleep of 2 s, or of 8 hours | its 30 s ran on a clock that stops in suspend | it runs on the lease's clock, and any sleep ends it |
| | the receiver's lapse | the sender cannot know of it | the handshake says how long ago the lapse ended |
| WireGuard's staged queue | a new rule, 3 s or 40 s later | a damaged first packet made the gate think that there was a key | packets staged for over 1 s are flushed before anything that could bring a key |
| a search for a route | the sender's lapse | the last eight packets are sent again when a route is found | not once their lease has ended |

A bar or a new rule never let a packet out of the hold queue, since it is judged again on release. The userspace stack and the socket queue
ahead of the gate, so what waits there has not been judged yet.

**Why an expiry, and not a faster sweep.** A sweep has to run during the lapse, and a sleeping laptop runs nothing. The price is that a packet
also expires when a timely renewal came while it waited. That takes a lease within 30 s of its end, and renewal comes every L/40.

**What is left.** An encrypted packet in a search is not judged against new rules or the receiver's lapse. To the receiver it is a slow
packet, and its gate judges it on arrival. Ending all sessions at a lapse would stop those too. It was not built: every short lapse would
cost a handshake for each peer, to refuse packets from current members.
