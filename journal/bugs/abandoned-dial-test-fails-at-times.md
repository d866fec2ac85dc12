# The test of an abandoned dial failed at times

**Found by** CI.

**How it showed.** `TestADialThatWasGivenUpCostsNoHandshake` got EOF where it expected the dial to be refused as abandoned.

**Cause.** The test, and not the product. It closed the dialler's socket and took the connection for ended. A process that a parallel test is starting
holds a copy of every socket until it executes, so the end came late. Alone it passed 2,000 runs; beside goroutines that start processes it failed 859.

**Fix.** It waits for the end to arrive. Beside the same goroutines it passes 1,000 of 1,000.

**Cost.** None.

**The same mistake elsewhere.** `TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways` closes a listener and opens it again, and once got "address already in use" on a loaded machine.
`netnstest.Inside`, which opens every test's sockets in a namespace, now waits for such an address.
`TestAHomesUDPAnswersStayOutOfTheMesh` once failed in its set-up at a load average over 300: a command had succeeded, and its output did not end within a second, probably because such a process held its pipe. `Host.Try` now waits for that as long as for the command.
