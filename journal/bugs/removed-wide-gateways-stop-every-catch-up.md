# Removing wide gateways stopped every catch-up

- **Found by** an independent tester (a model) of the limits.
- **How it showed.** After two gateways with 2,000 networks and 64 routes were removed, no device could join.
- **Cause.** Each closed subnet copies its gateway's networks, and all lay in one record, which outgrew an answer.
- **Fix.** Format 5 cuts every long setting into records of 1 MiB. A log that is stuck so is mended by the switch.
- **Cost.** The copies remain: 8 MB for each such gateway, until its subnets are released. Format 4 still has the fault.
- **Test.** `TestRemovedWideGatewaysLeaveNoPartThatIsTooLargeToFetch`.
