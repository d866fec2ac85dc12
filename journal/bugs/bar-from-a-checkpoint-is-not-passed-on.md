# A bar from a checkpoint was not passed on

**Found by** an independent tester (a model) of catching up. A returning clinic's gateway barred a thief after 16 s, and its laptops after 107 s.

**Cause.** A checkpoint's first pieces bar keys with no order to pass on.

**Fix.** The device passes those pieces on to each neighbour at its own head. The first piece is 64 KiB in place of 512. The whole clinic then barred the thief at 15 s.

**Cost.** The pieces stay in memory until the checkpoint is whole, and a catch-up may take one more round trip.

**Tests.** `TestABarFromACheckpointReachesTheLANBeforeTheRestOfIt`.
