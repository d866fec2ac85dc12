# A lost reset left a killed daemon's peer waiting

**Found by** an independent tester (a model) of the resets that follow a restart.

**How it showed.** With 10% loss, 14 of 100 readers were still open 40 s after a userspace daemon was back.

**Cause.** Only a phone's reset was repeated, since a daemon's own gate tells it. No gate knows of a stack that has died.

**Fix.** Every reset that no other gate would send goes seven times in 30 s. The repeats stop if a newer connection has those ports.

**Cost.** Up to 14 small packets for each such connection, a phone's too.

**Test.** `TestAKilledUserspaceDaemonRepeatsAResetThatIsLost`, `TestAResetIsNotForANewerConnectionBetweenItsPorts`.

**Later.** A path that lost everything for those 30 s [needed another fix](reader-waits-after-30-s-of-loss.md).
