# The advice offered denials that could not count

- **Found by** the simulator's `lands` check.
- **How it showed.** Just after a change of admins, `pending` said that enough admins could leave an undecided change for later, and then that the change behind it needed only votes.
  Each voter of the undecided change refused those votes, for ever.
- **Cause.** The earlier admins had judged the undecided change. Later admins' denials prove nothing about that (A4). The rules knew this, and the planner did not.
- **Fix.** The planner counts such voters as shut out of the opener. The advice is to approve or reject the change.
- **Cost.** None.
- **Test.** `TestSeedsThatOnceStalled` in `internal/proof/sim`.
