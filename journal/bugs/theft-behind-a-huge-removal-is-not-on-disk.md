# A starved gateway did not store a theft behind a huge removal

- **Found by** a developer (a model), from a tester's lead. Among 100,000 members, a gateway got a fiftieth of a core, a removal of 90,000, and then a theft.
- **How it showed.** The theft's bar was not on disk after 90 s. The gateway also took itself for stalled, and a sound laptop was silent for 155 s.
- **Causes.**
  - The first 2,048 keys of the large order filled the file of bars, so the theft had no place but the database. That waits for the replica, which needs 3 to 5 s of processor time for such an order.
  - The fast path judged the large order on the port's reader, for 0.6 s of processor time, and again for each copy. Tunnels and the theft waited meanwhile.
  - A gate that a stall had closed stayed closed until the replica was free, though the fast path had caught up long before.
- **Fix.** An order that does not fit the file takes none of it. An order of over 1,024 keys is judged beside the reader, one at a time. The gate opens again on the evidence that keeps it open: a source has answered, and none has barred more.
- **A restart was not the trouble.** Loading 100,000 members takes 0.27 s of processor time. An order that was signed as the gateway restarted was on its disk after 8.7 s with a fiftieth of a core, and after 4.8 s with a twentieth. No datagram of the thief's got in meanwhile. So hearing orders before the log is loaded was not built.
- **Cost.** On a disk that refuses the database, a restart forgets all of an order of over 2,048 keys, and not just the rest. The device has no tunnels until it has renewed, as before.
- **Tests.** `TestATheftReachesTheDiskWhileTheReplicaIsBusyWithALongOrder`, `TestTheReaderTakesATheftWhileALongOrderIsVerified` and `TestAStalledReplicaClosesNoTunnelUntilARemovalIsMissed` in `internal/device/daemon`.
