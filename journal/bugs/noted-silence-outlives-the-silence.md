# A noted silence outlived the silence

**Found by** an independent tester (a model) of [the gate's notes](ports-decide-who-opened-a-connection.md), by reading. It was never released.

**How it showed.** In a test of the gate: a connection was silent for nearly a day, the file was written afresh, and it spoke again. After a restart it was forgotten within minutes, and so reset.

**Cause.** Only opening and closing made a note, so the old one still said that it was silent.

**Fix.** A flow whose last note has it silent makes another with its next segment.

**Cost.** One more note for each such connection, each time that the file is written afresh.

**Test.** `TestAConnectionThatSpeaksAgainIsNotedAgain`.
