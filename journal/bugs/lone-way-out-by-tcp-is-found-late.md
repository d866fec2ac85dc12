# One laptop's way out by TCP was found late

- **Found by** the project's own tests, and shown on daemons by an independent tester (a model) of a long run under faults.
- **How it showed.** A clinic of 28 devices lost its uplink, and then one laptop could reach one of three hubs, by TCP only. The clinic took up to 11 minutes to hear of a removal.
- **Cause.** A lost site made one try by TCP in 8 s, so that a returning hub would not be buried in handshakes.
- **Attempt.** TCP now follows only a try by UDP that went unanswered, which spares a returning hub. So a site could make 25 such tries in a second.
- **Cost.** By arithmetic, about 70 kbit/s more from a large site while it is lost, and 25 short NAT entries a second for each of a hub's ports.
- **Wrong turn.** Dialling from the first silence failed `TestLargeSitesAreIdleSoonAfterTheyStart`: hubs that stalled for 20 s drew the dials. A hub must now have been silent for 24 s.
- **Undone.** That rate met 30 s up to 400 pairs of a device and a hub, and gave about 50 s with 70 devices and 14 hubs. But the NAT entries are not short: a router keeps each for 2 minutes. `TestKernelAnOutageLeavesTheRoutersTableSmall` counted 670 for 20 devices, against its limit of 460, and a site of 70 would add 3,000. So the rate is one try in 8 s again.
- **Still open.** Reusing one source port for each hub saves nothing, since dials already do. That test's router holds 392 entries today, and trying each pair on just one TCP port would add 160. So 30 s and the limit of 460 exclude each other.
- **Tests.** `TestKnownIssueOneDevicesWayToOneHubIsFoundLate` and `TestAHubThatAnswersByUDPIsNotDialledByALostSite` in `internal/network/overlay`.
