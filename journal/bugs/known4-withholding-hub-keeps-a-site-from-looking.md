# A withholding hub kept a site from looking

**Found by** the simulator, and shown on real daemons by an independent tester (a model). A site reached only one hub, which withheld an order. A laptop there could reach all the others, and never tried.

**Cause.** Ordinary devices looked only while their site was lost, and the borders judged that by what their hubs said of the rest.

**Fix.** A border that has tried every hub and has found fewer than M names the silent ones on its LAN. A device looks for the hubs that most of its lower neighbours name, and links to those that answer.
The site does not call itself lost, so one that only has port 443 shows no warning.

**Cost.** While fewer than M hubs answer a site, each of its devices tries each silent hub once in 16 s.

**Tests.** `TestASiteThatReachesOnlyALiarLooksForItself`, and `TestOneBorderThatSaysAllIsWellDoesNotKeepItsSiteFromLooking` for a stolen neighbour, which could do the same.

**A failed attempt.** At first nobody announced that the names had gone, and a site of 70 made 159 links as its uplink returned.
