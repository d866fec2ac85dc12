# An overruled policy file hides the change that it undoes

- **Found by** an independent tester (a model) of policy files.
- **How it showed.** `rules remove` overruled a waiting file that opened the network. The same file then passed with no `UNDOES`, and the locum got in again.
- **Cause.** The history of rules listed edits as they were written, so the overruled file seemed to be the last word.
- **Fix.** It leaves out what an entry's notes say that a file did not do.
- **Cost.** None.
- **Test.** `policy_overruled.txtar` in the commands' scripts.
