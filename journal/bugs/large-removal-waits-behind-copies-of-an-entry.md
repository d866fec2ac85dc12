# A large removal waited behind copies of an entry

**Found by** an independent tester (a model) of size and load.

**How it showed.** A server behind 256 kbit/s served a removed device for 51 s, when 1,100 were removed just after a large inventory.

**Cause.** An order of that size goes over the links, and each was full of [a copy of the same entry](catch-up-over-a-thin-uplink-stalls-for-minutes.md).

**Fix.** The entry is fetched once, so the other links are free. It took 5 s.

**Cost.** None. On a device with one link such an order still waits for the message ahead of it.

**Test.** `TestAThinUplinkFetchesEachPieceAboutOnce`.
