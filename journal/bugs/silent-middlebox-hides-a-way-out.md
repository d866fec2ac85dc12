# A silent middlebox hid a site's only way out for hours

- **Found by** an independent reviewer (a model) of the limits.
- **How it showed.** A middlebox took every dial of a site of 70, and answered none. One laptop could reach one of 14 hubs by TCP. By arithmetic, a removal would take two hours to cross that way.
- **Cause.** Nobody [knocks](lone-way-out-by-tcp-is-found-late.md) at a hub that takes the borders' connections, since it may be stalled. That trust had no end.
- **First fix.** That trust ended after 2 minutes, which left a removal late in the first three.
- **Fix.** The two cases look alike, so nobody tries to tell them apart. Every unanswered look is followed by a knock, and the borders' word on closed hubs is gone.
- **What had stood in the way.** Knocks buried a stalled hub in handshakes when it returned. A knock now waits only 2 s for its handshake, where it waited 10, and the hub puts off those from sites that it hears by UDP.
- **Cost.** In the simulator, a stall of 20 s among 500 to 700 devices at large sites costs the busiest hub 0.9 to 1.3 MB of TCP. With the wait of 10 s, one of three seeds was also late to fall idle.
- **Test.** `TestASiteSeesThroughAMiddleboxThatStaysSilent` in `internal/network/overlay`, and `TestLargeSitesAreIdleSoonAfterTheyStart` in `internal/proof/sim/reach` for the stalled hubs. It has not been run on daemons.
