# A sign-in outlived a move

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A sign-in to a page beyond the hotel's router stayed open on the next network, which answered for the clinic's archive.

**Cause.** It remembered only networks that overlap the fence, and there were none.

**Fix.** It remembers every way to that host, with the uplinks' routers and their MACs, and ends when any changes or is added.

**Cost.** Plugging in a second uplink ends a sign-in.

**Test.** `TestASignInToAFarPageEndsWithItsUplink`.
