# A UDP session outlived the rule that allowed it

**Found by** an independent tester (a model) of rules under live flows.

**How it showed.** A laptop had a two-way session with a server that may call any device. The admins took its tag away. `why` said that no rule allows it, and the service went on getting every datagram.

**Cause.** The server's next reply on the ended flow was judged as opening a flow the other way. The laptop's datagrams were then replies to that.

**Fix.** While an ended flow is on file, a packet in its reverse direction is judged by the rules alone, opens nothing, and keeps the ended flow on file.
Refusing that direction too, as for TCP, would cut a feed between fixed ports that its own rule still allows.

**Second fix.** At first any packet between equal ports still opened a flow, so that SIP could call back. A session between equal ports then outlived its rule under a rule as wide as `archive -> any any`.
For UDP that now takes a rule for that one port. With no exception at all, a phone that keeps registering would never get its answers to the exchange's calls through.

**Cost.** A real call between the same two ports gets no replies until both ends have been silent for 3 minutes.

**What no gate can tell.** UDP does not say who opened a flow. After a restart it is the end that sends first, if a rule lets it.

**Test.** `TestAnEndedFlowsRepliesDoNotOpenItAgain`, `TestAUDPSessionBetweenEqualPortsEndsWithItsRule`, `TestAPeerMayCallTheServiceWhoseOwnCallWasEnded`.
