# One check with an odd digest crashed any daemon

- **Found by** a model that reviewed the design, and repeated on real daemons.
- **How it showed.** A member sent a hub that hub's own digest with bit 62 flipped. The hub held an order, none of them recent, and ended with a panic. Every check shows a member the digest, so a stolen laptop could stop each hub.
- **Cause.** A digest counts barred keys in 16 bits, and `Digest.Beyond` took their difference as a signed number. At 32,768 it gave -32,768 in both directions, so the repair guessed no order and then sliced past the first. The same wrap made a laptop that was 34,000 removals behind look ahead, so it got a theft by its link and not by datagram.
- **Fix.** `Tally.Compare` gives a `Gap`: a lead and a lag, neither negative, whose side is ahead, behind, level or unknown. It uses the device's own whole count, and the number of members, to rule one reading out. Every caller treats an unknown gap as both ahead and behind.
- **Cost.** None in bytes. Above 32,768 members a wide gap can be unknown, and such a peer is then sent a few spare orders.
- **Test.** `TestAnAskWithAnyNumberOfBarredKeysIsAnswered` in `overlay`, and `TestAGapDoesNotWrap` in `overlay/datagram`.
