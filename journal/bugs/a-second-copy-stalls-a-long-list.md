# A second copy stalled a long list

- **Found by** a rerun of the script for [copies of a long list](mass-removal-drowns-in-copies-of-its-list.md).
- **How it showed.** A clinic on 256 kbit/s took over 30 s to hear a removal of 5,000 devices in 4 runs of 8, and once over a minute.
- **Cause.** A count of the hubs' packets showed three steps. The list filled the uplink, so the borders tried other hubs. Each of those saw another digest and opened a link, and the handshakes took a third of the uplink. The list then missed the 10 s for which a border waits, and that border's copy stalled the first. At 20 s everyone asked every hub, for both the order and its entry.
- **Fix.** A hub opens no link to a caller that lacks a long list, and for 16 s nor does a caller with a linked hub that holds it. A device that draws a list tells its LAN for as long as bytes arrive, and borders wait meanwhile. No link is pulled from while it brings the list. The clinic now hears in 9 to 11 s.
- **Cost.** A gateway that falsely claims to be drawing a list delays its site by 20 s, where it could by 10.
- **Test.** `TestALongListOnItsWayDrawsNoMoreLinks` in `internal/network/overlay`, and `TestABorderWaitsWhileItsGatewayDrawsALongListButNotForEver` in `internal/core/replica`.
