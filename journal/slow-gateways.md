# Why a gateway heard of a removal 21 s after its laptops

## The problem

In `co-op-faults`, a gateway on a machine that had just restarted 140 daemons barred a key 21.5 s after the signature, against a promise of 30 s. Its own laptops
took a second. [Letting orders overtake the replica's lock](spreading-orders.md#an-order-queued-behind-a-hundred-links) had not cured it.

## Finding it

I first blamed the cost of starting: 140 daemons that each load 9,800 members on four cores. Measured, that was [about 5 s](loading-the-membership.md), so it set the scene
and no more. A throwaway build then had each gateway print, once a second, its processor time and what it had spent on each kind of message.

Six machines were enough, with all 140 gateways and the laptops of seven sites. After a real power loss the gateway got 50 ms of processor a second, like each of its laptops, and stayed
eight entries behind them for 8 s. In single seconds it received 331 copies of orders that it held, and 680 KB of seal reports. `scenarios/burst.yaml` then showed the same thing with no
fault at all: one gateway accepted an entry 2.3 s after a signature, and barred that key at 11.6 s. So the order was not waiting for the replica. It was in the socket, behind other datagrams.

| cause | how it fed itself | fix |
|---|---|---|
| Every laptop repeated each order to its silent gateway eight times, and each copy drew a reply | the slower the gateway, the more of the 70 × 8 copies it got | near neighbours get one list of names, at most twice a second |
| An order that the log had taken in was no longer sent to those who lacked it | a device that missed the push had to pull and verify entries first, in turn with everything else | a summary from behind is answered with the orders of the newest entries |
| A gateway that learnt an old order from a laptop sent it to all 139 vouchers | once for each order that it had missed | an order from a peer that is ahead goes only to neighbours |
| Each voucher that it polled sent the lock of an entry already sealed | 5 KB from each of 74 or more, at every retry | a poller that is behind gets no sealed lock |

The second was also a hole in a rule: "orders never wait for a pull" was false as soon as the entry was sealed, which takes a fifth of a second.

## Options for the repeats

| option | verdict |
|---|---|
| the whole order, eight times in 8 s (82fa78e) | right for a lossy wide-area link, and kept there. On a LAN silence usually means a busy peer, and each device has about seven neighbours to repair a loss |
| names in place of copies, on the same schedule | not built. A datagram costs the gateway much the same whatever its size |
| remember the names of orders that are still queued, and stop asking for them | rejected on paper. A liar that gets its own copy refused would make the device ignore the honest names too |
| **one round for all orders, at most twice a second** | a silent neighbour gets at most 26 repeats for a burst of 100 orders, where it got 900. The price is that a second loss on a LAN is repaired at 560 ms, not 180 |

## Result

The changes were measured together, with those in [bursts](bursts.md) and a cheaper start. With all 9,800 daemons, the same scenario and the same kinds of fault, the worst removal took
2.9 s. Its last device was a laptop that had started 0.1 s before the signature. No other removal took more than 155 ms.

## The deciding signature can be the slow one

Two smaller tails were about the signature, not the order.

- **A desk was last, at 63 ms,** when 99% of devices were done in 5. It had not seen the other four signatures, so the order was completed at its gateway, and nobody sends news back to where it
  came from. Now a device at which signatures meet does.
- **One of 60 removals in `rural` took 4.3 s.** The desk followed a lying voucher, and so had fallen an entry behind. It announced its signature to its neighbours, but nobody pulls from a peer
  that is behind, so the signature waited for a digest. Preferring the LAN's gateway as feed would have mended that run, and not the case where that gateway is the liar. Flooding each signature over the
  desk's site would cost up to 6 KB a device. So the desk sends it straight to M other vouchers, and a device that announces from behind is told to catch up.
