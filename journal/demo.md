# What the demo has to show, and what it found

**Problem.** Nothing crosses networks, so a phone in one clinic never reaches the
others, and "cut off everywhere" would be true there before anyone signed. A phone that
learns of its removal and falls silent would also pass, with no gate working at all.

**Chosen.** The phone is a member of every clinic's network, and sends to every device.
After each of the first four signatures, a packet sent later must arrive at every one.
After the fifth, the run fails unless the phone's own daemon counts more packets going
into its tunnels. Loss on the other tunnels is counted until every device has accepted
the removal and holds the new group secret, so the rotation is inside the window.

Packets enter at `--forward` and leave at `--expose`, so the last accepted packet is
timed after one more loopback hop. The figure can only be too high.

## One device talking to 999

That shape found a fault at the first run with 1,000 daemons. The phone had tunnels to
970 devices, and the rest never got one, in 60 s. At 280 daemons all was well.

The first guess was that those devices' address records had not reached their vouchers.
But each was being reached by its neighbour, through the same lookup. The cause was the
path layer's limit of 200 attempts a second. The flows are one-way, so each working one
had its route checked every third packet, which by estimate wanted 650 attempts a
second for ever. New searches polled for the same tokens, and starved.

To confirm it cheaply, the limit was cut to a quarter: 280 daemons then failed the same
way, and passed once routine checks no longer took a token. Searches are now served in
turn, first contacts first.
