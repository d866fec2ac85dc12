# A new standby sent to the wrong LAN for a moment

- **Found by** a rerun of an independent tester's script.
- **How it showed.** A server at a site with the clinic's numbers was made the standby. One datagram for the clinic's scanner reached that site's machine in the clear.
- **Cause.** The guards and the seat follow the log apart. The guards could serve the subnet before the seat had called the machine astray.
- **Fix.** `Seat.Astray` reads the log itself, and the guards ask it before and after they read the layout.
- **Cost.** None.
- **Test.** `TestANewStandbyIsAstrayBeforeItsSeatHasLookedAtTheLog` in `internal/device/gateway/pair`.
