# A reboot reset a timed rule's connection

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A gateway rebooted with no date, and reset a connection whose rule ended the next day.
- **Cause.** The gate took an unknown date for the end of the rule.
- **Fix.** Such a connection passes nothing and waits, until the date decides.
- **Cost.** None.
- **Test.** `TestAConnectionUnderATimedRuleWaitsForTheDate` in `internal/core/policy`.
