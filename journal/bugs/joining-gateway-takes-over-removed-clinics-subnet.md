# A gateway that joined took over a removed clinic's subnet

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** After clinic A's gateway was removed, `edit --join` of clinic B's led A's addresses and names to B's machines.

**Cause.** Any edit that leaves a gateway with those numbers in that network releases the vacancy. A name was resolved by the gateway's networks.

**Fix.** The tool refuses such a change until the subnet is released. A name in a network that has its own alias for those numbers never resolves
through another's.

**Cost.** None.

**Test.** `TestJoiningAClinicTakesOverNeitherItsSubnetNorItsNames` and `TestWhyKnowsThatARemovedGatewaysSubnetIsClosed`.

**Tried, or left.** How an entry is applied stays as it was, or stored logs would change their meaning. So an earlier release's tool can still propose
it, with the prompt's warning.
