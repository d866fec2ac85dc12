# A peer's clock kept its segments held

- **Found by** the fuzzer of loss repair, in 3 of 4,753 seeds.
- **How it showed.** Up to 2 MB of one peer's segments were still held 10 s after its upload had ended. A few such peers could fill the 32 MB that all share, and others' segments would then go on out of order.
- **Cause.** A gap is awaited for as long as the queue on the path. That is worked out from the time in the probe, which had no bound and could overflow.
- **Fix.** The queue counts from 0 to 2 s.
- **Cost.** Behind a longer queue that is draining, a gap is left to TCP sooner.
- **Test.** `TestFaultyPeers` in `internal/device/tunnel/repair`, which begins with such a seed.
