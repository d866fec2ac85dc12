# An order was late by TCP through thin hubs

- **Found by** `TestRemovalsCrossHubsWhoseUplinksAreThin`, after a change to summaries had shifted its packets.
- **How it showed.** A simulated gateway with no UDP got an order after 9 to 15 s. Its bound was 6.56 s.
- **Cause.** Each of its connections was waiting for a lost segment. Meanwhile the hubs wrote the order again behind it at every check, which was the largest single load on their full uplinks.
- **Fix.** A connection gets no second copy of an order for 2 s. The trace of another seed showed that all the devices of a lost site tried the same hub at the same moment, so each now has its own order of hubs.
- **Cost.** An order that its receiver drops unread comes again up to 2 s later.
- **Wrong turn.** Borders asked their hubs as soon as their gateway was lost. That took a site of seed 4 over its limit of traffic after a fault, by 1 to 14%, and was undone.
- **How sure.** Not very: any change reshuffles this seed's losses. Of 14 combinations of these changes, it passed in 6 of the 7 with the new order of hubs, and in 2 of the other 7. Loss on a full uplink can still stall every connection past that bound.
- **Tests.** `TestAConnectionCarriesNoCopiesOfAnOrderThatItStillHolds` in `internal/network/route`, and `TestTheDevicesOfALostSiteBeginAtDifferentHubs` in `internal/network/overlay`.
