# New admins passed a removal that the old ones had saved

- **Found by** the simulator, on fresh seeds that an independent tester (a model) ran.
- **How it showed.** In seed 7112996 the old admins saved a removal at a cut-off device while they were replaced. The new admins logged a later change first. Nobody lied or rejected anything.
- **Cause.** Denials by later admins say nothing of an earlier quorum. Rule A4 knew that, but let an opener leave out any removal that was not known to be saved.
- **Fix.** A removal that other admins judged is carried until it is decided or rejected, like any change.
- **Cost.** A removal that waits across a change of admins holds up later changes until the admins decide it.
- **Test.** `TestNewAdminsCannotDenyARemovalThatTheOldOnesMayHaveSaved`, and the seed.
