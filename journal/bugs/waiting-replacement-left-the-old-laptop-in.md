# A replacement that waited left the old laptop in

- **Found by** a tester (a model), with real daemons. It was never released.
- **How it showed.** The agents approved a helpdesk's replacement while an unrelated proposal was undecided. The old laptop stayed in, and its report said that too few agents had approved.
- **Cause.** Since [a blocked request waits outside the queue](thiefs-request-landed-after-its-revocation.md), no agent adopted it, and an agent signed the orders only of what it had adopted.
- **Fix.** Once a quorum has approved a request, each agent signs its order, even if the rest waits outside. Letting replacements into the queue again was simpler, but a thief's would then outlast a revocation. The digest lists a delegate's removal that is logged without its request.
- **Cost.** The removal may be logged ahead of the addition, as a change of its own. If the request lapses or is revoked, the old device stays removed, and the new one must be asked for again. The digest knows such a removal only by its stated reason, so it would also list one for which the admins themselves gave the reason "by delegation to NAME".
- **Test.** `delegate_replace_waits.txtar`, `TestADigestCountsARemovalThatIsLoggedWithoutItsRequest`, `TestAReplacementThatWaitsCutsOffInTwoRounds` and `TestARequestThatWaitsBehindAnUndecidedChangeEndsWithItsDelegation`.
