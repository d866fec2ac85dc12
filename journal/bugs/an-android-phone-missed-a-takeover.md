# An Android phone missed a takeover

- **Found by** an independent tester (a model) of the systems around qmesh.
- **How it showed.** A phone with Android's ARP filter paused for 30 to 53 s at a takeover.
- **Cause.** Android drops each ARP request for another address than its own, and so all gratuitous ARP.
- **Fix.** For 5 s after it calls a phone on its LAN, the leader asks for that phone's own address, from the shared one.
- **Cost.** Ten ARP requests for each phone.
- **Test.** `TestANewLeaderTellsEachPhoneOnItsLANForAWhile`.
