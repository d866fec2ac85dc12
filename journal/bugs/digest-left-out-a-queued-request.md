# The digest left out a thief's queued request

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A stolen helpdesk key's addition queued behind an undecided change. The admins approved the revocation, read a clean digest, and the laptop joined later.
- **Cause.** The digest listed only what was logged or in force.
- **Fix.** It also lists every request that a quorum of agents has approved. The request still lands: its entry may already have a quorum's votes, and then no revocation may overtake it.
- **Cost.** None.
- **Test.** `delegate_digest_queued.txtar`.
