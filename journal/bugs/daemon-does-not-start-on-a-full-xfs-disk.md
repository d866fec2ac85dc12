# A daemon did not start on a full XFS disk

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** A running daemon carried on, and every later start exited with `bind: no space left on device`. The device had no tunnels and passed on no order, and a sole voucher's clinic lapsed.
- **Cause.** The daemon makes its socket anew at each start, and took a failure for fatal. A full XFS disk has no room even for that. Earlier tests filled disks that keep spare inodes.
- **Fix.** With no room, it runs without the socket, and tries for it once a second.
- **Cost.** Until then no command works at that device, so a removal must be signed at another. It still obeys one that the mesh brings.
- **Test.** `TestADaemonStartsWithNoRoomForItsSocket` in `e2e`.
