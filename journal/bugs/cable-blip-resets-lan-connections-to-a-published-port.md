# A cable's blip reset the LAN's connections to a published port

**Found by** an independent tester (a model) of the fix for [answers that followed a
laptop](answers-for-the-clinic-follow-a-laptop-to-another-lan.md), which caused it. It was never released.

**How it showed.** A second without a carrier, or a withdrawn route, killed a download from a container.

**Cause.** Deleting a flow deletes its NAT, which only the caller's next packet makes again.

**Fix.** Each such flow is marked as held in the kernel's table, and its answers are refused until its caller sends again or the link is proved. There
is no timer, and no state in the daemon.

**Cost.** The top byte of those flows' marks.

**Test.** `TestAPublishedPortsConnectionOutlivesABlipAndNoMove`.

**Tried, or left.** The first fix [held the whole network for a minute](published-ports-held-by-network.md).
