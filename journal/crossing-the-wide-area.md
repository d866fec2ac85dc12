# Crossing the wide area once

**Problem.** At 9,800 daemons with 100 ms round trips and 2% loss, light needs 50 ms, and the last device took 425 at 56a1ef9.
[Constant work](constant-work.md) brought that to 125. The target is 80.

## The limits

| part | limit | why |
|---|---|---|
| the wire | 50 ms | one crossing, since every gateway of `co-op-wan` is a hub |
| loss | nothing, or 50 ms more | one of 139 datagrams is lost in 94% of removals. With two copies each, both are lost somewhere in 5% |
| the signer's uplink | 139 copies of about 550 bytes: 6 ms at 100 Mbit/s, and 0.6 s at 1 | |
| a LAN, and the device | [under 2 ms](inside-one-device.md) | |
| the lab | 35 daemons share each core, and wake together | no user waits for this |

So the lab's report now gives `light`, and the time by which one device of every site had the order. Between those two lie loss, queues and detours.
The rest of a cut-off is LANs and processors.

## What was tried

On the same 35 machines of 8 cores, with ten removals each. Times run from the signer's own bar.

| | every site has it, in each removal | a typical machine's last device | the last of all, median |
|---|---|---|---|
| one copy to each hub (7f953c9) | 91 to 156 ms, median 112 | 113 ms | 268 ms |
| two copies from the signer's LAN, and the next hubs fan out too (37353f8 and what followed it) | 69 to 106 ms, median 82 | 113 ms | 299 ms |

The second copy took the second crossing away, and costs the signer's site 76 KB more for each removal. It did nothing for the last device, and my guess that it would was wrong.
The same network layer as in the first row had given 125 ms on other machines. So the figure was the slowest machine's: each daemon spent 1.6 ms of processor in the moments after an order, and there are 35 to a core.
A profile put an eighth of that machine's work in the Go runtime's monitor thread, and much of the rest in the entry and its seal, which follow the order at once. That led to [the work inside one device](inside-one-device.md).

**A thin uplink.** A hub tells its own three sources first, and a hub that hears from a follower fans out too. That needs no flag in the datagram, and it stops by itself: a hub that already has the order does nothing.
If the first hub's uplink drops all but one copy, the last device has the order after two crossings, where checks had needed up to 1 s. This was measured only in `overlay`'s tests.

**Not built.** A site behind NAT could link to the nearest hubs, which would save a satellite clinic 20 ms of its 380. But every site would then choose the same eight.
