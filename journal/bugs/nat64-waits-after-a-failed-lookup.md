# A removal took a minute on NAT64 after one failed look-up

**Found by** a field test, in which a network's resolver worked 3 s after the laptop had its address.

**Cause.** The translator's prefix was asked for once a minute, whether or not an answer came. A hub's name was likewise asked for every 10 s.

**Fix.** A look-up with no answer is made again after 1 s, and then at doubling intervals of up to 10 s. The removal then came in 5 s.

**Test.** `TestAResolverThatFailsAtFirstDoesNotHoldUpNAT64`.
