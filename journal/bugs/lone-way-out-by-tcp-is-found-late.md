# One laptop's way out by TCP was found late

- **Found by** the project's own tests, and shown on daemons by an independent tester (a model) of a long run under faults.
- **How it showed.** A clinic of 28 devices lost its uplink, and then one laptop could reach one of three hubs, by TCP only. The clinic took up to 11 minutes to hear of a removal.
- **Cause.** A lost site made one try by TCP in 8 s, so that a returning hub would not be buried in handshakes.
- **Attempt.** TCP now follows only a try by UDP that went unanswered, which spares a returning hub. So a site could make 25 such tries in a second.
- **Cost.** By arithmetic, about 70 kbit/s more from a large site while it is lost, and 25 short NAT entries a second for each of a hub's ports.
- **Wrong turn.** Dialling from the first silence failed `TestLargeSitesAreIdleSoonAfterTheyStart`: hubs that stalled for 20 s drew the dials. A hub must now have been silent for 24 s.
- **Undone.** That rate met 30 s up to 400 pairs of a device and a hub, and gave about 50 s with 70 devices and 14 hubs. But the NAT entries are not short: a router keeps each for 2 minutes. `TestKernelAnOutageLeavesTheRoutersTableSmall` counted 670 for 20 devices, against its limit of 460, and a site of 70 would add 3,000. So the rate is one try in 8 s again.
- **No design meets both.** Only a packet from that laptop to that port reveals the way, and the router keeps an entry for each. Dials already reuse their source ports. A reset would clear the entry, but no system sends one for an unanswered dial, and Windows allows no raw TCP. Trying only port 443 still needs 552 entries. So the 30 s, which are the customer's, won over the limit, which was ours.
- **Fix.** Each unanswered look is followed by a knock: a dial that ends before the kernel would repeat it. The borders tell their LAN which hubs take no connection, and the others knock only there, so a stalled hub draws none and nobody need wait 24 s. A site that is not lost does the same for hubs that are cut off, and tries several at the full pace.
- **Cost of the fix.** That test's router holds 674 entries, where it held 392. Its limit now allows each pair three entries, which makes 780. By arithmetic, a lost site of 70 with 14 hubs holds 3,000 and sends 110 kbit/s, and a dead hub costs a site twice the bytes. Three tests of the rate of looks now allow one knock after each.
- **A middlebox.** A reviewer (a model) showed that one which takes every dial, as a satellite modem may, passes for a stalled hub. A dial that is taken in under half the quickest round trip now counts as closed. That left [other middleboxes](silent-middlebox-hides-a-way-out.md), so a site now knocks at every silent hub.
- **More pairs.** Past 1,600 pairs, looks by UDP took turns with the knocks, though they take a third of the entries. They now keep their pace up to 4,000 pairs.
- **Still open.** [Two slow cases](../../docs/design/links.md#the-bound).
- **Tests.** `TestOneLaptopsWayToOneHubIsFoundInTime` in `internal/network/overlay`. The simulator now fails a late order on these routes.
