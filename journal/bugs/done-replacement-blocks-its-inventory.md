# A finished replacement blocked its inventory

- **Found by** an independent tester (a model) of inventories.
- **How it showed.** Once the new laptop was replaced in turn, running the file again was refused as ambiguous.
- **Cause.** The fix for a replacement that removed nothing took the later successor for another device of that name.
- **Fix.** A row's own successor does not count. An unrelated member with the old name still does, since the row may mean that one.
- **Cost.** None.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
