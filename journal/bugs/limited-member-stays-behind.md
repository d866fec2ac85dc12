# A member that was rate-limited stayed behind in the log

**Found by** repeating `scenarios/hostile.yaml`. In about one run of twelve the flooding member ended at position 51 of 54.

**Cause.** A trace of a failing run showed two things. The gateway dropped the member's pull as `rate-limited` and said nothing, and since a link loses nothing
the member did not ask that peer again for 24 s. Then the answer to one of its replayed pulls was taken for the answer to its own. That brought nothing, so it
forgot that the gateway was ahead. The manual said that the next digest repairs such a loss, but an unchanged digest is sent every 2 minutes.
An honest device that is limited, as on a slow gateway, met the first of these too.

**Fix.** A device that drops a peer's messages makes amends once a second: an empty answer if a pull was among them, and then its summary. The peer
asks again until a pull gets through. Earlier releases understand both messages.

**Cost.** One summary and one empty answer a second to a peer, for as long as it is limited.

**Tests.** `TestAPullThatIsDroppedIsMadeAgainOnceItsSenderHasPaid` and `TestAMemberThatFloodsKeepsUpWithTheLog`.

**What did not work.** The earlier fix pushed everything to such a peer, which is no help once it has missed one vote. A random flood between replicas alone
showed the fault in 1 seed of 300, so the trace came from real daemons. An account of their own for pulls was dropped on seeing it: the flood replays pulls too.
