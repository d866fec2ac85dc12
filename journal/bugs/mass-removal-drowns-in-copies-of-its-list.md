# A mass removal drowned in copies of its list

**Found by** an independent tester (a model) of cut-off. A clinic on 256 kbit/s took 67 s and 2 MB to hear a list of 160 kB.

**Cause.** The gateway and every border asked each hub for the list, and pulled its entry too. The full uplink made hubs seem silent, and each new link brought more copies. Above all, each hub repeated the abridged order at every check, since the clinic stayed behind, and that crowded out even a single copy.

**Fix.** An order goes only once in 3 s to a peer that lacks over 128 keys. Each kilobyte of a long message counts as a sign of life from its sender. The clinic heard in 9 s, in two runs of two. Summaries off site ask for abridged orders, and say when their sender holds a long list. A device draws one copy at a time, and borders leave the first 10 to 18 s to their gateway.

**Cost.** If the gateway withholds a long list, its site hears 10 s later. Each lost repeat of a long order costs 3 s.

**Tests.** `TestEachPartOfALongMessageShowsThatItsSenderIsThere`, `TestAnOrderAgainstManyIsSeldomRepeated`, `TestALongListCrossesASitesUplinkOnce`, `TestABorderFetchesALongListThatItsGatewayWithholds`.

**Wrong turns.** Pacing only the requests for the list changed nothing: the clinic still received 1,970 kB. A trace showed that most copies were answers to pulls.

With pulls paced too, the clinic took 56 s. With the borders held back as well, one copy had the uplink to itself for 18 s and still did not arrive, which pointed to the datagrams. With fewer repeats but no signs of life, one run took 15 s and another over 36.
