# With no descriptor free, the daemon forgot its clinic's resolver

**Found by** an independent tester (a model) of the host's guards, by reading.

**How it showed.** After a spell at its limit of open files, a laptop asked a hotel for what it had asked its clinic. A change of address made meanwhile was not lost.

**Cause.** A resolver file that could not be opened counted as empty, and a resolver is the clinic's only while the machine names it.

**Fix.** What was last read stands while no file can be opened.

**Cost.** None.

**Test.** `TestADaemonWithNoDescriptorFreeLosesNeitherAChangeNorItsClinicsResolver`.
