# A reseat adopted an entry that repeated a removal

- **Found by** the simulator, in seed 130011132, on `lands-once`.
- **How it showed.** A cheat put an entry behind an honest motion, with a second proposal of the removal that the motion held. The next reseat followed that entry, so the log had the removal twice. Nobody's access differed.
- **Cause.** No honest admin votes for such an entry, but a vote on a motion adopts it unread by that rule. The planner held that to follow an entry's child is never worse.
- **Fix.** Among bases that are equally provable, the planner takes the one that adopts the fewest repeats. No rule of voting changes, so an admin still signs such a motion if a cheat proposes it and it is the best on offer.
- **Rejected.** Refusing to adopt it would stop the log whenever that entry may have been sealed.
- **Test.** The seed, in `TestSeedsThatOnceReordered`.
