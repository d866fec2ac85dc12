# In format 4, bulk edits in one entry dropped an expiry

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** Four edits of 5,000 phones and a locum's expiry crossed another change, so one entry carried all five. No tool objected. The expiry was dropped, and 1,582 phones lacked their tag.
- **Cause.** The tools tried each waiting change with a fresh budget of comparisons, but an entry's changes share one.
- **Fix.** The forecast carries one budget through all that waits.
- **Cost.** A change is refused even if it would have had an entry of its own. It can be approved once those ahead of it are accepted.
- **Test.** `TestToolsRefuseWhatOneEntryWouldHaveNoBudgetFor` in `internal/core/roster`.
