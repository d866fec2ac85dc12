# wg-quick routes its own endpoint, and its resolver, into the tunnel

- **Found by** an independent tester (a model) of clients and the data path.
- **How it shows.** On a Wi-Fi that is another subnet than its gateway's, a phone under `wg-quick` reaches nothing without the uplink. With `--no-names` it loses a carrier's private resolver.
- **Cause.** The settings list the private blocks. The apps keep their own sockets out of the tunnel, and `wg-quick` only adds routes. Taking those addresses off the list would send every port of theirs in the clear.
- **Failed attempt.** `PostUp` lines moved the blocks to a routing table that the tunnel's packets and DNS skip. Both scripts passed. But the apps refuse such lines, and so did programs that give the file to `wg setconf`. A new tester also found that a Wi-Fi's 10.0.0.0/8 then won over the block, which leaked. Both are worse than the bug, so it was undone.
- **Fix.** No one file can serve both, so `phone show --wg-quick` prints one of its own. Its routes are in a table that comes before the main one for every socket that has no address yet, or has the mesh's. So no Wi-Fi's route wins, however wide or narrow, which also ends [the leak to a later subnet](phone-sends-to-a-later-subnet-in-the-clear.md). The tunnel's own packets carry a mark and skip the table, so the list needs no holes for endpoints.
- **Why `--text` stays the app's file.** Programs hand it to `wg setconf`, which is what undid the first attempt. It prints a warning that names the other flag. Nothing in a file can make `wg-quick` refuse it while the apps and those programs take it.
- **Cost.** The machine no longer reaches its own LAN or containers, as on Android. It still answers its LAN, and renews its DHCP lease, since those sockets have the LAN's address. A program that binds to that address reaches the LAN too.
- **The carrier's resolver is a limit.** In one history 10.11.12.13 is the carrier's name server. In another it is a clinic's, routed after the file was made. The phone sees the same in both, and letting port 53 out would leak the second. Only the Wi-Fi's own subnet keeps port 53, as it did before.
- **Test.** `TestUnderWGQuickALaterSubnetWinsOverTheWiFisOwn` in `e2e/guards` runs the real `wg-quick`. With the app's file, the stranger on the Wi-Fi gets the call.
