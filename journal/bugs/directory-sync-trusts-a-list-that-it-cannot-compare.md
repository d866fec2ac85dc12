# A directory sync removed devices by a list that it could not compare

- **Found by** an independent tester (a model), reading the code and then trying each case.
- **How it showed.** Four lists each removed a device of someone who had not left, with no refusal. One was cut just before a new starter, whose account was not yet enabled. One was an older export in which a starter was still disabled. One was in another order and lacked up to 30 of 2,000 rows. One came from another search than the run before, as the timer's does after a run by hand with a wider `--base`.
- **Cause.** The guards watched only for active people who were missing, and assumed the same order and the same source.
- **Fix.** Every guard now covers all who kept their devices at the last run and would not now. The memory records the search, and the order of a file is checked at its end. A server is read again whenever someone is missing, since even an absence that removes nothing is remembered.
- **Cost.** An export with no fixed order needs a person's `--accept` for each missing leaver.
- **Test.** `doubt_test.go` in `staff`.
