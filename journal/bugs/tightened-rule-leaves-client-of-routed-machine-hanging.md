# A tightened rule left a routed machine's client hanging

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A laptop that used the plain address got no reset, and SOCKS replied 4.

**Cause.** The address left the layout, and so was refused as `not-a-member`, which ended nothing.

**Fix.** A connection is over once the rules forbid it, an end is gone or an address leads elsewhere. The gate notes what each end expects next, and
sends each a reset with that number, through the tunnel if need be. Each later segment draws another, whatever else it is refused for.

**Cost.** The gate stores one number for each TCP packet, and 48 more bytes for each connection. Such packets count as `no-rule`.

**Test.** `TestEachEndOfAConnectionThatIsOverIsReset` and `TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways`.
