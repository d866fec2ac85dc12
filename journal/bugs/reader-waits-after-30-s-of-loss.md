# A reader waits after 30 s of loss

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A userspace daemon was killed and started again. Its peer lost one connection's segments for 35 s, and the reader went on waiting while new connections worked.

**Cause.** The reset is sent seven times in 30 s, and never again.

**Fix.** The repeats go on for a day, each pause being half of the time so far, and ask for a new session if the last has ended. They stop once that end answers with a reset, as one that has closed does to the next prompt.

**Cost.** An end that never answers gets about 30 repeats, and its daemon up to 15 more handshakes. After an outage a reader waits up to half as long again. A phone is not called for a repeat.

**Tests.** `TestAKilledUserspaceDaemonsResetOutlastsAnyLoss`, `TestAResetIsNotRepeatedToAnEndThatHasAnsweredWithOne`.
