# An old entry's rule read differently once a clinic was added

- **Found by** an independent tester (a model).
- **How it showed.** `log` and the console showed `network:clinic-*,except:clinic-f`, which the signers never saw.
- **Cause.** A rule stores the networks that its pattern stood for, and was shown by the difference from today's.
- **Fix.** The history shows the pattern with the networks that were signed, and the feed has them as `among`. The signers' exact words cannot be rebuilt, since the roster does not say when a network began.
- **Cost.** The line is as long as that list.
- **Test.** `rules_patterns.txtar` in `internal/people/cli`.
