# A sweep of write steps nearly ran out of spare devices

**Found by** the developer of the store, from the test's own log.

**How it showed.** `TestEveryWriteStepOfAChange` uses one of 140 spares for each cut. Runs used 114 to 132.

**Cause.** Nothing bounds the number of steps.

**Fix.** The series goes on in a new mesh of the same plan, at the step that it has reached. Each mesh gets the final checks.

**Cost.** None until a mesh runs out.

**Test.** The same test. With 25 spares, it crossed four or five meshes and passed.
