# A tightened rule reset nothing behind a stateful firewall

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** 26 to 33 of 40 forbidden connections got no reset.

**Cause.** The prompt bore sequence number 0, which connection tracking drops as invalid.

**Fix.** A connection is over once the rules forbid it, an end is gone or an address leads elsewhere. The gate notes what each end expects next, and
sends each a reset with that number, through the tunnel if need be. Each later segment draws another, whatever else it is refused for.

**Cost.** The gate stores one number for each TCP packet, and 48 more bytes for each connection.

**Test.** `TestEachEndOfAConnectionThatIsOverIsReset` and `TestIdleConnectionsThatAreOverEndBehindFirewallsAndGateways`.
