# Peers that were off cost more memory the longer they were called

- **Found by** CI on a busy machine, and traced by a developer (a model).
- **How it showed.** `TestMemoryFollowsThePeersInUse` read 52 MB against its 50. Three copies on one core failed nine times of nine, at 51.3 to 52.3 MB.
- **Cause.** The test lasts until 300 MB have moved, so a slow run calls its 240 absent peers for longer. Their packets wait for 30 s, and only their bytes were bounded,
  which left room for 14,400 small ones and their records. The routes also kept each peer's last eight packets in an array of sixteen.
  Wrong guesses: the collector falling behind, and the state of the page cache. A copy of the program read afresh from disk measured the same.
- **Fix.** While 2,048 packets wait in all, a peer that has not answered for 5 s gets no more than its first four: 48.9 to 49.7 MB. With the routes' array reused too, 48.2 to 48.5, and 47.5 to 48.0 with no such crowding.
- **Cost.** A device that calls many absent peers drops packets sooner for one that takes over 5 s to answer.
  The margin is still only 1.5 MB. About 32 MB of the figure is the test program's mapped text, which grows with the tests.
- **Test.** `TestPeersThatStayOffHoldFewPackets` in `internal/device/tunnel`, and `TestTheNewestPacketsAreHeldInNoMoreRoomThanTheyNeed` in `internal/network/route`.
