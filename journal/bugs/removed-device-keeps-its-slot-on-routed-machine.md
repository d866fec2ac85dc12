# A removed device kept its slot on a routed machine

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A scanner with one slot served no member a minute after a removal.

**Cause.** A gateway on TUN aborted only its own sockets, and answered the machine with ICMP, which TCP ignores.

**Fix.** A connection is over once the rules forbid it, an end is gone or an address leads elsewhere. The gate notes what each end expects next, and
sends each a reset with that number, through the tunnel if need be. Each later segment draws another, whatever else it is refused for.

**Cost.** The gate stores one number for each TCP packet, and 48 more bytes for each connection. The machine sees a reset that bears the removed
device's address.

**Test.** `TestEachEndOfAConnectionThatIsOverIsReset` and `TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways`.
