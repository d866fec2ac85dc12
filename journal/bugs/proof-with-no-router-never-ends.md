# A proof on a LAN with no router never ended

**Found by** the guards' author (a model). It had been made a limit.

**How it showed.** After a move that keeps the carrier, the subnet's traffic went in the clear to the new LAN for good.

**Cause.** Only a router's MAC showed such a move.

**Fix.** With no router, a machine that this one has talked to on that link stands in.

**Cost.** If that machine's address passes to another, the proof ends and is asked for again.

**Test.** `TestAProofOnALANWithNoRouterEndsWithAMove`.

**Tried, or left.** A new LAN that lacks that address is not noticed. Silence cannot end a proof, or the clinic's members would lose their LAN when
that machine is off.
