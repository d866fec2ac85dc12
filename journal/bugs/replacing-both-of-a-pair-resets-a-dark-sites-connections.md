# Replacing both of a pair reset a dark site's connections

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A site had no uplink while both machines of a pair were replaced in turn. When it returned, it reset its open connections to their subnet, though the pair had kept them.
- **Two causes.** The gate followed only one promotion between two rosters. And the site hears both removals before the entries that name the new machines.
- **Fix,** of the first. The gate follows the log's record from standby to standby, in any format.
- **Fix,** of the second. Until those entries come, it looks just as if both machines were stolen. So their packets stop at once, and the connections to their subnets are ended only after 15 s with no entry. Waiting for the log with no limit lost, because a pair is likely to be stolen together, and a dark site may then wait days.
- **Cost.** At a site that hears only the orders, a stolen pair's connections stay open and silent for 15 s. One whose entries are later than that is still reset.
- **Rejected.** Filing connections under the subnet's id would also carry them over to a lone replacement, which has no note of them, so that neither end would be told.
- **Test.** `TestAConnectionOutlastsTwoPromotionsThatTheGateSeesAtOnce` in `internal/core/policy`, and `TestSocketsBehindABarredPairWaitALittleForItsHeirs` in `tunnel/teardown`. On real daemons the connection lived in four runs of four. That test is gone, since it depended on the site reconnecting within those 15 s.
