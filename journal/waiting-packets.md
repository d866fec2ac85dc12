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

## Sleeps and standstills

`TestALaptopWakesBesideADeviceRemovedMeanwhile` failed once after the data path began to move batches. A laptop read three of a thief's packets
7 ms after waking. They had been sent 11 ms before it was told to sleep, and before anyone had signed the removal. They could have waited in two places, and the record cannot say which.

| waits in | how it was shown | now |
|---|---|---|
| a batch that the gate has judged | a batch was judged again only if the view had changed, and a sleep or a lease's end changes only the clock. Four new cases of `TestNoBatchOutlastsABarALapseOrASleep` failed | its ends are judged before every write, by the view and the clock |
| the reading program's socket | with that fixed, and about 67,000 probes sent a second, 100 sleeps left 11,922 to 15,295 packets that were sent before a sleep and read after it, in three runs | they have been delivered, as to a kernel's socket. The test was wrong to count them |

So the test now fails on any packet that was *sent* after the laptop's clock stopped. The device records that moment itself, since the runner
learns of it up to 50 ms late, and the first packets in the queue are the likeliest to win a race.

**A frozen process.** A daemon that had been stopped for 35 s passed 48 messages from a removed device as it resumed, 7 ms before it read the order. Its machine had not slept.
The daemon's clock now counts a gap of 10 s between two readings as a sleep. The gate reads that clock for each batch, so the first packet sees the gap.
A watchdog goroutine or a handler for SIGCONT would race with the packets, and reading orders first would not help when the order was lost meanwhile. Neither was built.
The 10 s is a choice and not a measurement. A false alarm shuts every tunnel until the device has synced, which an overloaded server can least afford, and a shorter stop leaves 20 s of the 30 that a removal may take.
