# Holding published ports by network leaked, and shut out too much

**Found by** an independent tester (a model) of the fix for [a cable's blip](cable-blip-resets-lan-connections-to-a-published-port.md), which caused
it. It was never released.

**How it showed.** In three ways. A restart within the minute, or a LAN that had had no proof, let a container's feed follow a move. Published ports
answered nobody for a minute when a proof ended. Losing the Wi-Fi reset connections by the cable a minute later.

**Cause.** The hold was for a whole network, in the daemon's memory, and ended in a deletion.

**Fix.** Each such flow is marked as held in the kernel's table, and its answers are refused until its caller sends again or the link is proved. There
is no timer, and no state in the daemon.

**Cost.** The top byte of those flows' marks.

**Test.** `TestAPublishedPortsConnectionOutlivesABlipAndNoMove`. The loss of a second link has no test of its own, since the timer is gone.
