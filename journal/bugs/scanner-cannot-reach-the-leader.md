# A scanner could not reach the leader's mesh address

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** An archive that was also the standby lost its scanner when it took over.

**Cause.** The guards dropped whatever came from the LAN for the mesh address, and the gate refused a packet with both ends on this side.

**Fix.** The filter copies such a packet into the tunnel and drops the original. The gate judges it and its answer, and hands both back to the kernel. The first attempt routed the answer into the tunnel again, so it now bears a mark.

**Cost.** A gateway's kernel needs `nft_dup_ipv4`. At first [large datagrams were lost](large-datagrams-never-reach-a-gateways-mesh-address.md).

**Test.** `TestTheLeaderAndItsSubnetReachEachOtherByTheRules` in `internal/core/policy`, and `TestAScannerReachesEitherBoxByTheRulesWhicheverLeads` in `e2e/gateways`.
