# An inventory could not run again after an expiry

- **Found by** an independent tester (a model) of everyday use.
- **How it showed.** One enrolled row's past date refused the whole file.
- **Cause.** The date was checked before the row was skipped.
- **Fix.** Only new rows are checked.
- **Cost.** None.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
