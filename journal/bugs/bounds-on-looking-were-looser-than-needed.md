# The bounds on looking were looser than the 30 s need

**Found by** a review (a model) of the tests that were changed when ordinary devices began to look for hubs.

**False hints.** The test in which every device lies had been cut down to one liar on each LAN. The system was at fault: a device that had found M sound hubs of its own still tried every hub that its
neighbours named, for ever. It now goes by those hubs' word. `TestOnlyALinkedReachableVouchersHintsCount` is back unchanged, and fails without that. Borders that all lie still cost each device M links.

**Dead hubs.** The bound went from 304 datagrams in 10 minutes to 5,320, and the old one cannot hold. A dead hub cannot be told from one that only one laptop can reach, no hub can open that laptop's NAT, and
any of 66 laptops may be the one. So each must try each of two such hubs within every 30 s: at least 66 × 2 × 20 = 2,640. The pace is 16 s and not 30, because the order must still be fetched, which takes 8 s over
satellites, and spread. `TestAFewDeadGatewaysCostOnlyALookEachPass` now holds each such pair to one datagram, between 16 and 30 s after the last, and all else to the old 304.

**NAT entries.** The same tries take an entry for each pair of a device and a hub, and only while a site is lost. With 20 devices and 10 hubs that is 200, and the four that also dial two ports at each hub add 80.
The turns by TCP and the spare ports pass 300, and 392 were measured. The test on real daemons now allows the old 300 and one for each ordinary device and hub: 460, not 500.
The simulator allowed 300 more than the pairs. It now keeps to 300 unless the pairs, those dials, the turns and one entry for each device's tunnels come to more: 420 and not 580 for 70 devices and 4 hubs, 1,220 and not 1,280 with 14.
