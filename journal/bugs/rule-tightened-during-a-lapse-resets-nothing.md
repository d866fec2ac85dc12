# A rule that was tightened during a lapse reset nothing

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A lapsed laptop learned of the rule from a file, and never reset the connection.

**Cause.** The answer to its one prompt was refused for the lapse.

**Fix.** A connection is over once the rules forbid it, an end is gone or an address leads elsewhere. The gate notes what each end expects next, and
sends each a reset with that number, through the tunnel if need be. Each later segment draws another, whatever else it is refused for.

**Cost.** The gate stores one number for each TCP packet, and 48 more bytes for each connection.

**Test.** `TestEachEndOfAConnectionThatIsOverIsReset` and `TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways`.
