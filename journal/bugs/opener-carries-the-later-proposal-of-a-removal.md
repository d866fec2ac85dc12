# An opener carried the later of two proposals of a removal

- **Found by** the simulator, on fresh seeds that an independent tester (a model) ran.
- **How it showed.** In seed 7116260 one queue had a removal ahead of a change, and its rival had them the other way round. The first was saved out of sight, and the log followed the second.
- **Cause.** Each proposal had a change behind it, and the clocks did not tell them apart, so the lower slot won.
- **Fix.** A proposal is kept if it is ahead of a change that is ahead of the other. That place suits both queues.
- **Test.** The seed, in `TestSeedsThatOnceReordered`.
