# A stranded laptop dropped the one hub that answered

**Found by** `scenarios/reach/laptop-loses-its-lan.yaml`, which failed a full run of the checks with a cut-off of 7.3 s against its 2 s. Repeated, it failed 3 of 54 runs, and about a quarter took over 1.2 s.

**Cause.** Three, all from a trace of every check. A laptop that loses its LAN sees its neighbours fall silent one by one, and each changes its rank among the borders, and so its hub.

- It gave up a hub that had just answered for one that it had not tried. If its last ask of that hub was lost, nothing repeated it, and the hub counted as silent until its turn in the next pass.
- Each new hub restarted the patience after which it looks at all of them, so that began up to 2.4 s after the cut.
- A look goes by TCP too, but the hub's probe of the new path ended that dial. If the answer was then lost, the hub counted as silent for 3 s or more.

**Fix.** A device is stranded once any source is late and all that count owe an answer, and stays so until one of those is heard. Meanwhile it keeps a hub that has answered as a source. A probe no longer ends a dial that carries a message.

**Wrong guess.** That keeping the hub would be enough, since a lost look is made up for by TCP. One run of 36 still took 3 s, which showed the third cause.

**Cost.** One more source for a moment. A border whose gateway dies as its hub misses a check may make one pass of looks.

**Tests.** `TestAStrandedLaptopKeepsTheOneHubThatAnswers` and `TestALaptopThatIsCutFromEverythingSoonLooksForAHub` in `internal/network/overlay`, and `TestAProbeByUDPDoesNotCallOffAMessagesCopyByTCP` in `internal/network/route`. The scenario is unchanged.
