# Laptops left the LAN of a starved gateway

**Found by** a run of 6,027 daemons. Three hubs died, a clinic's gateway took over their callers on a full machine, and one laptop's flow to that gateway was silent for 23 s while its neighbours' flows went on.

**Cause.** A starved daemon drops data after 0.7 s and handshakes only after 8 s. That looks like [a firewall that knows WireGuard](a-path-that-withholds-only-data-is-kept.md), so the laptop shunned its own LAN for 5 minutes.
Its packets then crossed the uplink twice, by hubs that were starved too. A relay that loses data is given up after 13 s and two timeouts, which fits the 23 s.
The large run kept no record of routes, so that is an inference. With 122 daemons and a gateway on 2% of a core, eight of its eleven laptops blamed their path, and four moved to relays.

**Fix.** A tunnel leaves the LAN only at its second complaint within a minute. It stays for as long as the neighbour takes over 100 ms to answer, so one that stays starved is not left. That last rule was tried only on the simulated network.
The first fix never blamed a LAN. A tester (a model) then had a switch drop only the tunnel's data, and the tunnel stayed dead. It now moves to a relay in 36 s, where it took 20 before either fix.

**Tests.** `TestTheLANIsNotBlamedForLostData`, `TestTheLANOfANeighbourThatStaysSlowIsKept` and `TestALANThatKeepsWithholdingDataIsLeft`.

**Wrong guess.** I first blamed late answers to probes, since a relay's answer can overtake the LAN's. In the simulator that does take a flow off the LAN, but for at most 4 s.
