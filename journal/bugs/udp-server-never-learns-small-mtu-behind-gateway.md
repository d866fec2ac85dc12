# A UDP server never learned a small MTU behind a gateway

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** None of 20 large datagrams from an unconnected socket arrived.

**Cause.** The kernel noted the MTU on table 113's route, and such a socket uses table 115's.

**Fix.** What comes from the mesh address looks in table 115 first.

**Cost.** One more rule.

**Test.** `TestASocketWithNoAddressLearnsASmallMTUBehindAGateway`.
