# Replacing a removed gateway reopened another's subnet unsaid

**Found by** an independent tester (a model) of the fix for [a gateway that joined](joining-gateway-takes-over-removed-clinics-subnet.md).

**How it showed.** The replacement of one removed gateway also joined the network of another, and took over its closed subnet.

**Cause.** The check looked only at gateways that were still members.

**Fix.** It looks at the place that the replacement takes.

**Cost.** None.

**Test.** `TestAReplacementReopensOnlyItsOwnSubnet`.
