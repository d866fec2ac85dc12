# Two commands exited with 1, which a script would retry

- **Found by** an independent tester (a model).
- **How it showed.** A misspelt rule gave 1 and not 2. So did `approve REPORT --wait`, run again once the device was removed.
- **Cause.** The parser's errors were not usage errors, and a report's id was looked up only among the open ones.
- **Fix.** A rule that cannot be read is a usage error. The id of a report that a removal closed stands for that removal.
- **Test.** `rules_patterns.txtar` and `report_host.txtar` in `internal/people/cli`.
