# Replacing both of a pair reset a dark site's connections

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A site had no uplink while both machines of a pair were replaced in turn. When it returned, it reset its open connections to their subnet, though the pair had kept them.
- **Two causes.** The gate followed only one promotion between two rosters. And the site hears both removals before the entries that name the new machines.
- **Fix,** of the first. The gate follows the log's record from standby to standby, in any format.
- **Still open.** Until those entries come, it looks just as if both machines were stolen, and the device aborts its sockets. In a trial that waited for the log instead, the script held. That was not kept, because a pair is likely to be stolen together, and a dark site may then wait days for the entry.
- **Rejected.** Filing connections under the subnet's id would also carry them over to a lone replacement, which has no note of them, so that neither end would be told.
- **Test.** `TestAConnectionOutlastsTwoPromotionsThatTheGateSeesAtOnce` in `internal/core/policy`, and `TestKnownIssueReplacingBothBoxesResetsADarkSitesConnection` in `e2e/gateways`.
