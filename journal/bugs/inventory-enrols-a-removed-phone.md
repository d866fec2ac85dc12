# An inventory enrolled a removed phone again

- **Found by** an independent tester (a model) of everyday use.
- **How it showed.** With its key file deleted, a leaver's phone got a new key.
- **Cause.** Removals were looked up only by key.
- **Fix.** A phone with no key file is looked up by name.
- **Cost.** Reusing the name takes `phone add`.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
