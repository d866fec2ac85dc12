# A gateway stopped serving a part of its subnet in silence

**Found by** an independent tester (a model) of the fix for [a served subnet's own link](gateway-passes-mesh-traffic-to-a-wider-uplink.md), which
caused it. It was never released.

**How it showed.** A gateway on one /24 of a routed /16 refused the rest, and `status` said nothing.

**Cause.** It warned only if no part had a link.

**Fix.** It names the part that has none, and so does `why`.

**Cost.** That part still needs a route of its own, as the manual always said.

**Test.** `TestAServedSubnetsPartsAreJudgedEachByItself`.
