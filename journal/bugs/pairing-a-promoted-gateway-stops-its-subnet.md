# Pairing a promoted gateway again stopped its subnet

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** After a renumbering, each machine waited for the other's proof.

**Cause.** A promoted gateway could never found a pair, even after it had carried its subnets alone.

**Fix.** It records that it has, and then founds the next pair. `status` names `--here` where neither machine can prove anything.

**Cost.** None.

**Test.** `TestAPromotedGatewayFoundsANewPairWhereItCarries` in `internal/device/gateway/pair`.
