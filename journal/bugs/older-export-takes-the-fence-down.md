# An older export took the fence down

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A laptop lost `state.db` and imported an export from before a subnet was routed. Its traffic for the subnet left in the clear.

**Cause.** The fence was rebuilt from any log that held the device.

**Fix.** The fence, and the memory of subnets, carry the position at which they last changed, and an older log leaves them as they are. One route in
table 115 carries that position too, so a process that takes over keeps what stands until its own knowledge is as new.

**Cost.** One more route.

**Test.** `TestTheFenceDoesNotShrinkOnOlderKnowledge`.
