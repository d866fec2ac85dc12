# A renewal gave a used code a second use

- **Found by** an independent tester (a model), reading the code and then trying each case.
- **How it showed.** A device enrolled, and was later removed. Its code ended, and the next `invite --csv` renewed it. Whoever had that code was then its only user, and `add --waiting` proposed the new key under the removed device's name.
- **Cause.** Only the hubs knew who had used a code, and they forget that when it ends.
- **Fix.** `invite --csv` first asks the hubs about the rows whose names are or were members'. If such a code has ended it is not renewed, and a removed device's row gets a new one.
- **Cost.** One more pass over the hubs at a rerun. A device that was renamed after it enrolled is not recognised by its row.
- **Test.** `enrol_again.txtar`.
