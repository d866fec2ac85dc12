# A neighbour's restart hid a dark site's warning

- **Found by** an independent tester (a model) who ran the mesh under faults.
- **How it showed.** Two laptops restarted at a dark clinic. The others stopped warning, and counted their silence from zero.
- **Cause.** A device that had yet to look around answered that it was not lost, and its followers took that for news.
- **Fix.** Until it has heard from those that it goes by, for 32 s at most, it tells a lost neighbour that it is lost too. Saying so to every neighbour would have set each site that boots looking for hubs.
- **Cost.** None in bytes. The restarted device still counts its own silence from its start.
- **Test.** `TestNeighboursThatRestartDoNotEndASitesSilence` in `internal/network/overlay`.
