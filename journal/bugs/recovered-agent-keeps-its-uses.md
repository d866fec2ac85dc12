# A restored agent served a delegate with no renewal

- **Found by** a model that tested the real programs.
- **How it showed.** An agent's key and record came back from a backup, and its admin ran `recover`. The agent had forgotten the uses that it had pledged, and went on serving.
- **Cause.** `recover` forfeited the uses only of a record that was lost or known as a copy, and the recovery had cleared that mark by then. A snapshot bears no mark at all.
- **Fix.** Every `recover` forfeits them.
- **Cost.** A needless `recover` also stops that agent from serving until the delegation is renewed.
- **Test.** `delegate_recovered.txtar` in `internal/people/cli`.
