# A takeover hid a dark standby's warning

- **Found by** an independent tester (a model) of every promise under load.
- **How it showed.** At a clinic with no uplink, the lead moved. In 2 runs of 6 the standby then counted `unheard` from 0, and stopped warning that it might have missed a removal.
- **Cause.** Taking or giving up the shared address is a move. A border that has moved waits a moment before it chooses hubs, and with none chosen it lacked none, so it was no longer lost.
- **Undone.** Keeping a lost device lost after a move still left 1 run of 6 wrong. It also changed the search, and the simulated thin hubs then missed `recovery`.
- **Fix.** The count starts again only on a sound hub's word, or once the outage has seemed over for 16 s. Ten runs of ten then held.
- **Cost.** Two outages that are under 16 s apart may count as one. The warning can still be absent for a moment during a move.
- **Test.** `TestAMoveIsNoNewsAtADarkSite` in `internal/network/overlay`.
