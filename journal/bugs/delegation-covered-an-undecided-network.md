# A delegation covered a network that never existed

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A pattern took in a network from a change that was then withdrawn.
- **Cause.** It was matched against the proposer's undecided changes too.
- **Fix.** A pattern matches only networks that are saved.
- **Cost.** None.
- **Test.** `delegate_pattern.txtar`.
