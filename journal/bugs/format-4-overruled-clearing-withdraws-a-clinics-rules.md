# In format 4 an overruled clearing still withdrew a clinic's rules

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `rules clear` waited ahead of `rules add`. No tool refused. The clinic lost `any -> any any`, and its computers lost each other.
- **Cause.** The tools try a change as format 4 and format 5 would apply it. Both tries read the clearing's precedent, which format 4 had made without that rule, so they agreed.
- **Fix.** Format 5 knows such a precedent by its shape, and counts the cleared rules as forgotten. The tools then refuse the edit, whether the clearing waits or is accepted.
- **Cost.** In format 4 the edit must be proposed afresh, even where the clearing lost no rule.
- **Test.** "a new rule behind a clearing" in `TestToolsRefuseExactlyWhatALogWouldMisapply`, in `internal/core/roster`.
