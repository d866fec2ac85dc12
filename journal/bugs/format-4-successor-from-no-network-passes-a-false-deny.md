# In format 4 a successor stayed in `no-network`, and a false `deny` passed

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** A laptop in `no-network` was replaced with `--network hq`. The successor was in both. An assertion that named no network skipped it, so `deny` passed while the flow was allowed.
- **Cause.** Only format 5 drops `no-network` from a successor. Assertions matched as `network:*` does, which skips any member of `no-network`.
- **Fix.** In format 4 the proposal also takes the successor out of `no-network`. An assertion covers any device that has another network, so it is right about earlier successors too.
- **Cost.** None. `network:*` rules still skip an earlier successor, until `qmesh edit` takes it out of `no-network`.
- **Test.** `TestASuccessorThatIsGivenANetworkLeavesNoNetwork` in `internal/core/signer`, and `TestADenialCoversADeviceThatFormat4LeftInNoNetworkToo` in `internal/core/policy`.
