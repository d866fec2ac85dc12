# Rules that had yet to start kept an idle gateway busy

- **Found by** a model, which noted that an idle gateway with 990 rules used 30% of a core. It left no script.
- **How it showed.** With 990 timed rules between a gateway's own subnets, `TimedCrossings` took 23 to 25 ms. The guards call it each second, and ten times a second after a change. That fits the note, but the daemon was not measured again.
- **Cause.** For each rule that was not in force, it asked whether any other hands over to it.
- **Fix.** None can hand over to a rule that cannot have started, or has ended, so it does not ask. That takes 0.6 to 0.8 ms.
- **Cost.** None. The answers are the same.
- **Test.** `BenchmarkRulesThatHaveYetToStart` in `internal/core/policy` times it, and `TestARuleThatStartsAsAnotherEndsLeavesNoGap` holds the answers.
