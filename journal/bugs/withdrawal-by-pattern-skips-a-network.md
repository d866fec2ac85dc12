# A withdrawal by pattern skipped a network

- **Found by** an independent tester (a model) of the log.
- **How it showed.** `rules remove 'clinic-*'` left a vendor's rule in a clinic from which the admin's own undecided change had taken it, and in one to which another admin's waiting change gave it.
- **Cause.** The change listed only the networks that held the rule in this admin's view.
- **Fix.** The change withdraws the rule from every matching network that has rules, whether or not it seems to hold this one. The merge then takes it from whatever lands at the same time.
- **A wrong first fix.** A tester (a model) showed that it also reversed a waiting `rules clear`, and cancelled a waiting grant, in networks that never had the rule. The change now keeps whatever the tool knows to be there or on its way.
- **What is left out.** Any withdrawal closes an open network, so those are not named. If a waiting change gives one the rule, the command is refused until that is settled. A change that the tool has not heard of can still give the rule to an open or a new network, on its own quorum's approval.
- **Test.** `rules_withdrawn.txtar` in `internal/people/cli`.
