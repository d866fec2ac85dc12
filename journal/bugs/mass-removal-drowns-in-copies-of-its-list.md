# A mass removal drowned in copies of its list

**Found by** an independent tester (a model) of cut-off. A clinic on 256 kbit/s took 67 s and 2 MB to hear a list of 160 kB.

**Cause.** The gateway and every border asked each hub for the list, and pulled its entry too. The full uplink made hubs seem silent, and each new link brought more copies.

**Attempted fix.** Summaries off site ask for abridged orders, and say when their sender holds a long list. A device draws one copy at a time, and borders leave the first 10 to 18 s to their gateway.

**Cost.** If the gateway withholds a long list, its site hears 10 s later.

**Tests.** `TestALongListCrossesASitesUplinkOnce`, `TestABorderFetchesALongListThatItsGatewayWithholds`.

**Wrong turns.** Pacing only the requests for the list changed nothing: the clinic still received 1,970 kB. A trace showed that most copies were answers to pulls.

**Still open.** With pulls paced too, the clinic took 56 s on a busy machine. That run was not traced.
