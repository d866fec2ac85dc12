# Replacing both of a pair reset a dark site's connections

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A site had no uplink while both machines of a pair were replaced in turn. When it returned, it reset its open connections to their subnet, though the pair had kept them.
- **Cause.** The gate followed only one promotion between two rosters.
- **Fix.** It follows the log's record from standby to standby, in any format.
- **Rejected.** Filing connections under the subnet's id would also carry them over to a lone replacement, which has no note of them, so that neither end would be told.
- **Test.** `TestASiteThatIsCutOffWhileBothOfAPairAreReplacedKeepsItsConnections` in `internal/core/policy`.
