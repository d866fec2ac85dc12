# A dark site was judged by a lease length that it had never heard of

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `set lease`, it showed as lapsed while its tunnels worked, or with an hour left when they had ended.

**Cause.** The bound used the present length. A longer one also made the round longer, and so a dark site seem on time.

**Fix.** Each speaker keeps the longest length, and the grace, that it can have heard of.

**Cost.** A site that goes dark within a round of a shorter lease is judged by the longer one, even if it had heard. `TestAWeekOfOneITLead` cut a clinic off that soon, and now waits until the clinic has been heard again.

**Test.** `TestADarkSiteKeepsTheLeaseThatItHeardOf` in `internal/core/fleet`.
