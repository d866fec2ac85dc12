# A thief's request landed after its revocation

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A stolen helpdesk key's addition queued behind an undecided change. The admins approved the revocation, read a clean digest, and the laptop joined later.
- **Cause.** The agents had voted for its entry already, so it was saved as soon as its parent was. The digest listed only what was logged or in force.
- **Fix.** Agents put a request in the queue only if its own approvers can pass every undecided change there, and every rejected one that its voters are in doubt of. The first fix left the rejected ones out, and a second tester (a model) landed a laptop behind one. Otherwise it waits outside, where the first signature on a revocation ends it. Plain removals never wait. The digest also lists what a quorum of agents has approved. Taking such a request out of the queue again cannot work: its votes stand, and a vote for the revocation behind it is a vote for it too. So one that has just entered the queue still lands. An agent knows only its own doubts, so it may also let one in while another agent's doubt still blocks it.
- **Cost.** A request that waits outside lapses after 15 minutes, and its uses are spent.
- **Test.** `TestARequestThatWaitsBehindARejectedChangeEndsWithItsDelegation`, `TestARequestThatWaitsBehindAnUndecidedChangeEndsWithItsDelegation` and `delegate_digest_queued.txtar`.
