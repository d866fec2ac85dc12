# An order was slow along a chain of busy devices

**Found by** a developer (a model), by arithmetic. With the hubs down, eight servers with 400 tunnels each passed an order from one to the next, and it had not arrived after 30 s.

**Cause.** Each took up to 12 s to get round its partners, and waited a second before it began.

**Fix.** A device that is lost, or that had the order by a tunnel, goes once round at 200 partners a second, from where its round stands. Later rounds keep the old pace.

The first version hastened every order. Overload makes devices believe that they are lost, so a burst of removals would have kept all at 200 a second. Haste may now outrun the old pace by only one round (`TestARunOfOrdersIsHastenedOnlyOnce`).

**Cost.** The same checks as before, sooner: up to 180 kbit/s for a second for each 200 tunnels.

**Second fix.** No fixed rate covers every chain: at this one, 30 s covered about 17 devices with up to 200 tunnels each, or 5 with 1,000. The rate was the wrong thing to choose.
A device now also checks the eight partners that it heard last as soon as it has the order, and two more for each answer. Forty such servers take 6 s, and one server tells 600 live partners within a second.
Sending to all at once would be as quick, but a thin uplink would drop most of that, and an overloaded device would make itself worse.

**Tests.** `TestAnOrderCrossesAChainOfBusyServersWithTheHubsDown`, `TestAStepOfAChainTakesThreeTripsHoweverManyTunnelsAreDead` and `TestALostServerTellsItsPartnersAsFastAsTheyAnswer`.
