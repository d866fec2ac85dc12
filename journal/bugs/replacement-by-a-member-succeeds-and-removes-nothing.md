# A replacement by a member succeeded and removed nothing

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `add SPARE --replace laptop` exited 0 if SPARE was enrolled and an earlier device had been called laptop. The stolen laptop kept its access.
- **Cause.** A rerun was recognised by any removed device of that name.
- **Fix.** A row is done only if its key has taken that device's place, and no other member has the name.
- **Cost.** None.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
