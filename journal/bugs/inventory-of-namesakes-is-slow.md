# An inventory of namesakes took 40 s to refuse

- **Found by** an independent tester (a model) of large inputs.
- **How it showed.** All 9,800 rows had one name.
- **Cause.** The roster searched for a free name for each.
- **Fix.** The tool refuses a repeated name first.
- **Cost.** None.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
