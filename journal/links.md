# Who links to whom

## The problem

Each device needs routes to M vouchers that no one voucher controls, or a lying gateway could hide a removal from its site. A link costs
about 170 bytes each 10 s, and a site's uplink has 5,800. So 70 devices can't each link off site: a few must do it for all, and laptops
come and go.

## Choosing the few

These were weighed on paper.

| option | why not |
|---|---|
| the first few members of the network in the log | they may all be switched off |
| every device polls a remote voucher, seldom | no election, but no push either: at the budget, a site hears about once a second, and far less often at night |
| a ring on the LAN, where the devices whose arcs cover three fixed points link out | heals itself, but is 17 hops round, and in a small site one device covers all three points. If that is the stolen one, nobody hears |
| everyone links to the three lowest keys | one hop, but 70 links on a laptop, and 1,000 on a large LAN |
| **everyone dials three lower keys at random; whoever finds fewer than three links out** | chosen |

The three scouts are always different devices, every other device has three disjoint paths to them, and nobody needs to know who is alive
beyond its own dials. `TestEveryDeviceHasRoutesToMVouchers` checks the routes with a third of the devices off.

## Three things that real runs corrected

**Late dials started more dials.** A peer that had not answered in 2 s stopped counting, so the next was dialled too. When 140 vouchers
started on slow machines every dial was late. It was one of several loops in the [cold start](cold-start.md). I capped the dials under way at
six (47f04eb). That bounded it, but a cut-off site still sent 1,200-byte QUIC handshakes to nobody for as long as it was cut off. Now
a device knocks with one byte, and dials only who answers.

**A dead link counted as live.** An independent scenario (`scenarios/independent/detours.yaml`) took the uplink from a gateway and all but
one of its laptops. The removal needed 31.4 s, and broke the promise. I had relied on QUIC's idle timeout of 25 s, after which the search only
began. A shorter timeout would make quic-go ping at half of it, and spend the idle budget. So a link that has been silent for 12 s stays up but
stops counting. The same scenario then took 7.8 s.

**Restarts went unnoticed.** I assumed that a stateless reset would end a link to a restarted peer at the next packet. quic-go sends none for a
packet of 42 bytes or fewer, and a ping or a digest is about that. A waiting device was admitted 25 s late. Connection ids are now 8 bytes, which
lifts a digest over the line, and a voucher that starts knocks at its LAN and at the other vouchers.

## What remains

The choice ignores who is behind a NAT. With only 6 of 20 sites reachable from outside, those six carry or relay most links, and idle at 54 to
84 MB a day against the target of 50.
