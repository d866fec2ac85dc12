# Three of nine admins removed a device

- **Found by** an independent tester (a model) of the admitted faults.
- **How it showed.** Every device held a quorum of 5 of 9. Three of the first five keys removed the archive everywhere.
- **Cause.** A former quorum stayed open until somebody ran `admin close`.
- **Fix.** The next ordinary change closes it, once every site knows its successor. See [the decision](../closing-a-former-quorum.md).
- **Cost.** While a former quorum is open and a daemon is silent, [the first of a run of proposals](each-proposal-waits-for-a-roll-call.md) waits up to 1.5 s. Removals do not.
- **Test.** `admin_closing.txtar` in the commands' scripts.
