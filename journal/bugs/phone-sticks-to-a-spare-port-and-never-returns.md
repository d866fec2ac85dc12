# A phone stuck to a spare port and never returned

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** One packet to a phone was lost. Its app roamed to the port that the copy came from, and sent there for ever once that had closed.

**Cause.** Phones' packets left like any others, with copies from spare ports when unanswered.

**Fix.** They leave only by the main port.

**Cost.** A phone gets no help from spare ports, which it could never rely on.

**Test.** `TestAPhoneHearsOnlyFromTheMainPort`.
